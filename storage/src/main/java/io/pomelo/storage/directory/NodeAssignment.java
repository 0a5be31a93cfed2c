package io.pomelo.storage.directory;

import java.util.UUID;

/** The cluster and node to which a data directory belongs. */
public record NodeAssignment(UUID clusterId, int nodeId) {
  @Override
  public String toString() {
    return "node " + nodeId + " of cluster " + clusterId;
  }
}
