/** Keeps one message source for each broker group that has queues of a consumer's topics. */
@NullMarked
package io.pomelo.client.consumer.source;

import org.jspecify.annotations.NullMarked;
