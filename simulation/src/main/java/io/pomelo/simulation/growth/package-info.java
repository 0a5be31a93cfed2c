/** Splits queues, and adds, rebalances and removes groups during a run. */
@NullMarked
package io.pomelo.simulation.growth;

import org.jspecify.annotations.NullMarked;
