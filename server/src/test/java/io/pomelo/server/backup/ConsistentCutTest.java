package io.pomelo.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.producer.OpenSessionRequest;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.InProcessCluster;
import io.pomelo.server.admin.NodeClient;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConsistentCutTest {
  private static final int CUT_COUNT = 10;

  /** A request that was committed after {@code startPosition}, and up to {@code endPosition}. */
  private record Write(int groupId, long startPosition, long endPosition) {}

  private final List<DelayingProxy> proxies = new ArrayList<>();

  @AfterEach
  void closeProxies() throws IOException {
    ConcurrentTasks.runForEach(proxies, DelayingProxy::close);
  }

  @Test
  void cutNeverHasAWriteWithoutOneThatWasAcknowledgedBeforeIt() throws IOException {
    List<Write> writes = new ArrayList<>();
    List<Map<Integer, Long>> cuts = new ArrayList<>();
    try (InProcessCluster cluster = new InProcessCluster()) {
      cluster.startCluster(2);
      ClusterView view = cluster.awaitHealth();
      for (NodeMetadata node : view.listMembers(1)) {
        proxies.add(new DelayingProxy(node));
      }
      BootstrapPlan proxiedPlan =
          view.plan()
              .relocateNodes(proxies.stream().map(DelayingProxy::getProxiedNode).toList(), 0);
      ConsistentCut cut =
          new ConsistentCut(new ClusterView(view.connector(), proxiedPlan, Map.of()));
      AtomicBoolean isReading = new AtomicBoolean(true);
      Retries.Step reader =
          () -> {
            try {
              while (cuts.size() < CUT_COUNT) {
                Retries.runWithRetries(
                    InProcessCluster.TIMEOUT, () -> cuts.add(cut.readPositions()));
              }
            } finally {
              isReading.set(false);
            }
          };
      Retries.Step writer =
          () ->
              Retries.runWithRetries(
                  InProcessCluster.TIMEOUT,
                  () -> {
                    ClusterView current = cluster.fetchView(0);
                    while (isReading.get()) {
                      writes.add(openSession(current, writes.size() % 2));
                    }
                  });
      ConcurrentTasks.runForEach(List.of(reader, writer), Retries.Step::run);
    }

    assertThat(writes).isNotEmpty();
    for (Map<Integer, Long> positions : cuts) {
      assertThat(
              writes.stream()
                  .dropWhile(write -> write.startPosition() < positions.get(write.groupId())))
          .as("the writes after the first that %s lacks", positions)
          .noneMatch(write -> write.endPosition() <= positions.get(write.groupId()));
    }
  }

  private static Write openSession(ClusterView view, int groupId) throws IOException {
    NodeClient leader = view.createClient(view.getLeader(groupId));
    long startPosition = leader.fetchStatus(false).broker().commitPosition();
    leader.sendRequest(
        FrameType.OPEN_SESSION,
        new OpenSessionRequest(OpenSessionRequest.NEW_SESSION, 0, ""),
        InProcessCluster.TIMEOUT);
    return new Write(groupId, startPosition, leader.fetchStatus(false).broker().commitPosition());
  }
}
