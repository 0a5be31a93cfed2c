/**
 * The rules that the Remoting and gRPC connectors share. They use no thread, socket or clock other
 * than those of the client's runtime, so the simulator runs them.
 */
@NullMarked
package io.pomelo.connector;

import org.jspecify.annotations.NullMarked;
