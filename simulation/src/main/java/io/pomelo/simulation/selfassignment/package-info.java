/** Consumers that lock queues and commit offsets without joining, as RocketMQ clients do. */
@NullMarked
package io.pomelo.simulation.selfassignment;

import org.jspecify.annotations.NullMarked;
