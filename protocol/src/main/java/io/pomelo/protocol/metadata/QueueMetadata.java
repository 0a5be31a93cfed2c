package io.pomelo.protocol.metadata;

/**
 * One queue, computed on demand from a {@link QueueRange}.
 *
 * @param index the number that users see: unique in the topic, never reused, and kept by a move and
 *     by the first child of a split
 * @param queueId identifies the queue within its group; never reused
 * @param ordinal counts the topic's queues with one {@code homeGroupId}, from 0; as stable as
 *     {@code index}
 * @param openedVersion the metadata version that created the queue, or began its last move
 * @param homeGroupId the group in which the queue or its first ancestor was created, and which may
 *     no longer exist. With {@code ordinal}, it names the queue for RocketMQ clients
 */
public record QueueMetadata(
    int index,
    int groupId,
    int queueId,
    HashRange hashRange,
    int ordinal,
    long openedVersion,
    boolean isSealed,
    int shardId,
    int homeGroupId) {}
