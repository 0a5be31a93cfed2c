/** The faults of a run, and the rules that keep them within the fault model. */
@NullMarked
package io.pomelo.simulation.fault;

import org.jspecify.annotations.NullMarked;
