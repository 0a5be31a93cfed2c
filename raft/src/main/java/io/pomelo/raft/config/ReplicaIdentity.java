package io.pomelo.raft.config;

import java.util.UUID;

/**
 * Identifies a replica in its peer messages.
 *
 * @param directoryId the random id of the node's data directory
 */
public record ReplicaIdentity(UUID clusterId, int nodeId, UUID directoryId) {
  public Voter toVoter() {
    return new Voter(nodeId, directoryId);
  }
}
