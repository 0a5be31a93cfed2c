/** Signatures and failures of requests, independent of their protocol. */
@NullMarked
package io.pomelo.connector.request;

import org.jspecify.annotations.NullMarked;
