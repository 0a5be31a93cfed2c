/** A network of TCP-like connections, with delay, partitions and resets. */
@NullMarked
package io.pomelo.simulation.network;

import org.jspecify.annotations.NullMarked;
