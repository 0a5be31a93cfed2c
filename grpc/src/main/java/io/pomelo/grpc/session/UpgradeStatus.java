package io.pomelo.grpc.session;

import io.pomelo.client.cluster.Call;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether all broker groups have format version 3. Until then, a client or a retry can
 * reach a node of release 0.2.0. A group that does not answer counts as not upgraded.
 */
public final class UpgradeStatus {
  static final Call<NodeStatus> STATUS_QUERY =
      new Call<>(FrameType.GET_NODE_STATUS, new NodeStatusRequest(false), NodeStatus::decode);

  private final Gateway gateway;
  private @Nullable CompletableFuture<Boolean> query;

  public UpgradeStatus(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Queries the groups, unless the upgrade is known to be complete. The result never fails. */
  public CompletableFuture<Boolean> loadIsComplete() {
    if (query == null || !query.getNow(true)) {
      query = gateway.loadMetadata().thenCompose(this::queryGroups).exceptionally(_ -> false);
    }
    return query;
  }

  /** Like {@link #loadIsComplete}, but returns false instead of waiting. */
  public boolean isKnownComplete() {
    return loadIsComplete().getNow(false);
  }

  private CompletableFuture<Boolean> queryGroups(ClusterMetadata metadata) {
    List<CompletableFuture<NodeStatus>> statuses =
        metadata.getGroups().stream()
            .map(GroupMetadata::groupId)
            .filter(groupId -> !metadata.listGroupNodes(groupId).isEmpty())
            .map(groupId -> gateway.callLeader(groupId, STATUS_QUERY))
            .toList();
    return CompletableFuture.allOf(statuses.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                statuses.stream()
                    .allMatch(
                        status ->
                            status.join().version().groupFormatVersion() >= FormatVersion.V3));
  }
}
