/** Converts between RocketMQ's message formats and native records. */
@NullMarked
package io.pomelo.rocketmq.message;

import org.jspecify.annotations.NullMarked;
