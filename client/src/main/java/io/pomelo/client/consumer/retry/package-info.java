/** Copies failed messages to the retry and dead-letter topics. */
@NullMarked
package io.pomelo.client.consumer.retry;

import org.jspecify.annotations.NullMarked;
