/** Delayed messages: scheduling, firing by the clocks of a majority, and cancellation. */
@NullMarked
package io.pomelo.broker.timer;

import org.jspecify.annotations.NullMarked;
