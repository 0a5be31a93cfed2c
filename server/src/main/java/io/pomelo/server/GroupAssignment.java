package io.pomelo.server;

import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.server.config.NodeConfig;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the group of a node. A running node has one group, so each change is stored in the data
 * directory, and takes effect when the node restarts itself. Used on the replica thread.
 */
final class GroupAssignment {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupAssignment.class);

  private final NodeDirectory directory;
  private final CompletableFuture<Void> restartRequest = new CompletableFuture<>();
  private boolean isReleased;

  GroupAssignment(NodeDirectory directory) {
    this.directory = directory;
  }

  CompletableFuture<Void> getRestartRequest() {
    return restartRequest;
  }

  /** Returns whether the next start erases the replicas. */
  boolean isReleased() {
    return isReleased;
  }

  /**
   * Stores {@code plan} on a node without replicas, and returns whether it can continue with its
   * current group. Blocks.
   */
  boolean joinPlan(BootstrapPlan plan) throws IOException {
    if (restartRequest.isDone()) {
      return false;
    }
    directory.checkPlanFollowsRelease(plan);
    int groupId = directory.checkPlan(plan).groupId();
    if (directory.tryRestorePlan(groupId)) {
      LOGGER.info("Restarting with the group of the stored replica, which has been replaced");
      restartRequest.complete(null);
      return false;
    }
    directory.writePlan(plan);
    if (groupId == directory.getDescriptor().groupId()) {
      return true;
    }
    LOGGER.info("Restarting with group-id {}", NodeConfig.formatGroupId(groupId));
    restartRequest.complete(null);
    return false;
  }

  /**
   * Makes the node restart with an empty data directory, because the topology of {@code
   * topologyVersion} has replaced it. Blocks.
   */
  void releaseDirectory(UUID clusterId, long topologyVersion) throws IOException {
    if (!restartRequest.isDone()) {
      isReleased = true;
      directory.markReleased(clusterId, topologyVersion);
      LOGGER.warn(
          RecoveryEvent.REPLACED_NODE_RELEASED.getMarker(),
          "Erasing {} and restarting, because another node has replaced this one",
          directory.getPath());
      restartRequest.complete(null);
    }
  }
}
