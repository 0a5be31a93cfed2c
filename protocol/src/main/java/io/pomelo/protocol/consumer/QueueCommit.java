package io.pomelo.protocol.consumer;

/**
 * The progress of one queue in a {@link CommitProgressRequest}.
 *
 * @param progress everything acknowledged in the queue, including the ranges of its assignment
 * @param release gives up a revoked queue; it has no effect on a queue that is not revoked
 */
public record QueueCommit(int queueId, int epoch, QueueProgress progress, boolean release) {}
