/** The queues that a consumer owns: their buffered messages, by key, and their progress. */
@NullMarked
package io.pomelo.client.consumer.queue;

import org.jspecify.annotations.NullMarked;
