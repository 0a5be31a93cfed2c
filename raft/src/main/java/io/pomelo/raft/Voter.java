package io.pomelo.raft;

import java.util.UUID;

/**
 * A voting member of a group. The vote belongs to the data directory: a node that returns with
 * another {@code directoryId} has lost what it promised, and is not this voter.
 */
public record Voter(int nodeId, UUID directoryId) {}
