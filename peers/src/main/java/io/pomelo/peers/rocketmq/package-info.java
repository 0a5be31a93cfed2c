/** RocketMQ's launcher, and a driver on its Remoting client. */
@NullMarked
package io.pomelo.peers.rocketmq;

import org.jspecify.annotations.NullMarked;
