/** Threads, time and sockets: everything that a simulator replaces to run the client. */
@NullMarked
package io.pomelo.client.runtime;

import org.jspecify.annotations.NullMarked;
