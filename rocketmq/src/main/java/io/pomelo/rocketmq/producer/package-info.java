/** Sends, recalls, transactions, and the copies that consumers' retries store. */
@NullMarked
package io.pomelo.rocketmq.producer;

import org.jspecify.annotations.NullMarked;
