/** Checks of the replicas' internal state, which clients cannot observe. */
@NullMarked
package io.pomelo.simulation.check;

import org.jspecify.annotations.NullMarked;
