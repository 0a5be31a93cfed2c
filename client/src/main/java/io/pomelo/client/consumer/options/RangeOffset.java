package io.pomelo.client.consumer.options;

import io.pomelo.protocol.metadata.HashRange;

/**
 * The next offset of the queue that has {@code hashes}, and of every queue that is split from it.
 */
public record RangeOffset(int topicId, HashRange hashes, long offset) {}
