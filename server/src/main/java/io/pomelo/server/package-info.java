/** A running node: it gives the broker and controller replicas their threads, sockets and disk. */
@NullMarked
package io.pomelo.server;

import org.jspecify.annotations.NullMarked;
