/** Reads topics without a consumer group. */
@NullMarked
package io.pomelo.client.consumer.reader;

import org.jspecify.annotations.NullMarked;
