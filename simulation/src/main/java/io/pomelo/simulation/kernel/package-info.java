/** Virtual time, and the processes, threads, clocks and allocators that run on it. */
@NullMarked
package io.pomelo.simulation.kernel;

import org.jspecify.annotations.NullMarked;
