/** Sends, recalls and transactions. */
@NullMarked
package io.pomelo.grpc.producer;

import org.jspecify.annotations.NullMarked;
