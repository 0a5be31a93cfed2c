/**
 * Serves RocketMQ clients by translating their requests into those of an embedded native client.
 */
@NullMarked
package io.pomelo.rocketmq;

import org.jspecify.annotations.NullMarked;
