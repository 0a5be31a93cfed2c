/** Queue locks of consumers that assign their own queues, and suspensions of all assignments. */
@NullMarked
package io.pomelo.broker.consumer.assignment;

import org.jspecify.annotations.NullMarked;
