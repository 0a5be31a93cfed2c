/** Receipts and acknowledgements, on top of native consumers that the node runs for its clients. */
@NullMarked
package io.pomelo.grpc.consumer;

import org.jspecify.annotations.NullMarked;
