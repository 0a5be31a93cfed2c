package io.pomelo.raft;

import io.pomelo.raft.config.Membership;

/**
 * An immutable view of a replica, for status commands and metrics.
 *
 * @param leaderId the leader's node id, or -1 if unknown
 * @param startPosition the first retained log position
 * @param appliedPosition the end of the entries that the state machine has applied
 * @param commitPosition the end of the entries known to be committed
 * @param durablePosition the end of the entries that are synced to the local disk
 * @param endPosition the end of the local log
 */
public record ReplicaStatus(
    Role role,
    long term,
    int leaderId,
    long startPosition,
    long appliedPosition,
    long commitPosition,
    long durablePosition,
    long endPosition,
    Membership membership) {}
