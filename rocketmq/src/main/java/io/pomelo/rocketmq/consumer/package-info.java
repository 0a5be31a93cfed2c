/** Pulls, offsets and queue locks. */
@NullMarked
package io.pomelo.rocketmq.consumer;

import org.jspecify.annotations.NullMarked;
