/** Connections and calls: authentication, parsing, memory limits and status codes. */
@NullMarked
package io.pomelo.grpc.transport;

import org.jspecify.annotations.NullMarked;
