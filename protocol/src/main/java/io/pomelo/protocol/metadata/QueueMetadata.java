package io.pomelo.protocol.metadata;

/**
 * One queue, computed on demand from a {@link QueueRange}.
 *
 * @param index the queue's index in its topic, which is the number that users see
 * @param queueId identifies the queue within its group; never reused
 */
public record QueueMetadata(int index, int groupId, int queueId, HashRange hashRange) {}
