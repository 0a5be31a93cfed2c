package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.protocol.node.SignedCommit;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Remembers a recent commit of each group that the client sends messages to, and presents it on
 * each new connection. A group whose volumes were rolled back then elects no leader that lacks it.
 */
final class CommitWitness {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final IntFunction<@Nullable NodeMetadata> nodesById;
  private final PeriodicTask refreshTask;
  private final Map<Integer, SignedCommit> commitsByGroupId = new HashMap<>();

  /** The open connections that have carried a send since the last refresh, with their node ids. */
  private final Map<NodeConnection, Integer> activeConnections = new LinkedHashMap<>();

  CommitWitness(ClientRuntime runtime, IntFunction<@Nullable NodeMetadata> nodesById) {
    this.nodesById = nodesById;
    refreshTask = new PeriodicTask(runtime, REFRESH_INTERVAL, this::refreshCommits);
  }

  void onConnectionOpened(NodeMetadata node, NodeConnection connection) {
    if (commitsByGroupId.containsKey(node.groupId())) {
      exchangeCommit(node.groupId(), connection);
    }
  }

  void onBatchSent(int nodeId, NodeConnection connection) {
    activeConnections.put(connection, nodeId);
    refreshTask.ensureScheduled();
  }

  private boolean refreshCommits() {
    activeConnections.forEach(
        (connection, nodeId) -> {
          NodeMetadata node = nodesById.apply(nodeId);
          if (node != null && connection.isConnected()) {
            exchangeCommit(node.groupId(), connection);
          }
        });
    activeConnections.clear();
    return false;
  }

  private void exchangeCommit(int groupId, NodeConnection connection) {
    connection.sendRequest(
        new Call<>(FrameType.EXCHANGE_COMMIT, getCommit(groupId), SignedCommit::decode),
        TIMEOUT,
        Callback.of(
            commit -> {
              // An equal point may have a signature with a newer key.
              if (commit.groupId() == groupId
                  && !getCommit(groupId).point().isNewerThan(commit.point())) {
                commitsByGroupId.put(groupId, commit);
              }
            },
            failure -> {}));
  }

  private SignedCommit getCommit(int groupId) {
    return commitsByGroupId.getOrDefault(groupId, new SignedCommit(groupId, CommitPoint.NONE, 0));
  }
}
