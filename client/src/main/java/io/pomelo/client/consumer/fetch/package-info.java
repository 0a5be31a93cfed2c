/** Reads messages from the replicas of one broker group. */
@NullMarked
package io.pomelo.client.consumer.fetch;

import org.jspecify.annotations.NullMarked;
