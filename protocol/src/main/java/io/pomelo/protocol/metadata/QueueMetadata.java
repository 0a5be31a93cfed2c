package io.pomelo.protocol.metadata;

/**
 * One queue, computed on demand from a {@link QueueRange}.
 *
 * @param index the number that users see: unique in the topic, and never reused
 * @param queueId identifies the queue within its group; never reused
 * @param ordinal counts the queues that the topic has had in this group, from 0
 * @param openedVersion the metadata version that created the queue; its predecessors have lower
 *     ones
 */
public record QueueMetadata(
    int index,
    int groupId,
    int queueId,
    HashRange hashRange,
    int ordinal,
    long openedVersion,
    boolean isSealed) {}
