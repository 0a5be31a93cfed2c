/** Machines that run the server's own node assembly on simulated threads, disks and sockets. */
@NullMarked
package io.pomelo.simulation.cluster;

import org.jspecify.annotations.NullMarked;
