/** Kafka's launcher, and a driver on its Java client. */
@NullMarked
package io.pomelo.peers.kafka;

import org.jspecify.annotations.NullMarked;
