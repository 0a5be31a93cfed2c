/**
 * Sockets and threads. Network threads own client channels, and hand decoded requests to the
 * replica thread. The replica thread owns the peer channels, so replication involves no hand-off.
 */
@NullMarked
package io.pomelo.server.transport;

import org.jspecify.annotations.NullMarked;
