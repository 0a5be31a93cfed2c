package io.pomelo.rocketmq.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.Envelope;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.SendAge;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.MetadataUpdateCache;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.TimerSendResponse;
import io.pomelo.protocol.security.Principal;
import io.pomelo.rocketmq.remoting.ConnectionBudgets;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentTimersTest {
  private final ManualRuntime runtime = new ManualRuntime(1);
  private final Set<Integer> failingNodeIds = new HashSet<>(Set.of(1, 2));
  private final Map<Integer, Long> restartTimesByNodeId = new HashMap<>();
  private ClusterMetadata metadata;
  private RecentTimers recentTimers;
  private CompletableFuture<Void> announcement;
  private CompletableFuture<Long> acknowledgement;

  @BeforeEach
  void storeTimer() {
    List<NodeMetadata> nodes = new ArrayList<>();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      String address = "node-" + nodeId + ":7400";
      nodes.add(new NodeMetadata(nodeId, 0, address, address));
      runtime.addNode(address, new ScriptedNode(nodeId));
    }
    metadata = ClusterMetadata.createInitial(new UUID(1, 1), nodes, List.of(0, 1, 2));
    ClusterClient cluster =
        new ClusterClient(
            runtime, List.of(ServerAddress.parse("node-0:7400")), Duration.ofSeconds(1));
    Gateway gateway = new Gateway(cluster, 0, 0, HostAddress.UNKNOWN, () -> true);
    CompletableFuture<ClusterMetadata> loaded = gateway.loadMetadata();
    runtime.advanceMs(100);
    assertThat(loaded).isCompleted();

    recentTimers = new RecentTimers(gateway);
    acknowledgement = recordTimer(0);
  }

  private CompletableFuture<Long> recordTimer(long sendAgeMs) {
    return recordTimer(sendAgeMs, /* keyAgeMs= */ 0);
  }

  private CompletableFuture<Long> recordTimer(long sendAgeMs, long keyAgeMs) {
    long deadlineNanos =
        runtime.getClock().getMonotonicNanos()
            + Duration.ofMillis(SendAge.ATTEMPT_TIMEOUT_MS - sendAgeMs).toNanos();
    announcement = new CompletableFuture<>();
    RocketMqMessage timer =
        new RocketMqMessage(
            new Envelope(900_000 + keyAgeMs, HostAddress.UNKNOWN, 0, 0),
            Map.of("UNIQ_KEY", "0".repeat(32)),
            new byte[1]);
    return recentTimers.recordSend(
        RemotingConnection.serveChannel(
            new EmbeddedChannel(), null, new ConnectionBudgets(1 << 20), new RequestDispatcher()),
        new SendRequest("timeouts", "shop", 0, 0, 1, List.of(timer)),
        new SendDeadline(deadlineNanos, () -> false),
        announcement,
        announcement.thenApply(_ -> 0));
  }

  /** The other nodes would deny the acknowledgement, and take a second call for a retry. */
  @Test
  void sendHasAnUnknownOutcomeIfNoMajorityGetsItsReport() {
    runtime.advanceMs(3000);

    assertThat(acknowledgement).isCompletedExceptionally();
    assertThat(RequestDispatcher.convertFailure(acknowledgement.exceptionNow()).code())
        .isEqualTo(ResponseCode.OUTCOME_UNKNOWN);
  }

  @Test
  void reportIsRepeatedUntilAMajorityHasIt() {
    runtime.advanceMs(1000);
    assertThat(acknowledgement).isNotDone();

    failingNodeIds.remove(1);
    runtime.advanceMs(200);

    assertThat(acknowledgement).isCompleted();
  }

  /** Nodes 1 and 2 may have fenced the attempt, and node 1 has forgotten that. */
  @Test
  void nodeThatRestartedDuringASendDoesNotCountForItsMajority() {
    restartNode(1);
    runtime.advanceMs(3000);

    assertThat(acknowledgement).isCompletedExceptionally();
    assertThat(RequestDispatcher.convertFailure(acknowledgement.exceptionNow()).code())
        .isEqualTo(ResponseCode.OUTCOME_UNKNOWN);
  }

  @Test
  void restartFailsNoSendWhileTheOtherNodesAnswer() {
    restartNode(1);
    runtime.advanceMs(200);
    failingNodeIds.remove(2);
    runtime.advanceMs(200);

    assertThat(acknowledgement).isCompleted();
  }

  @Test
  void restartedNodeCountsForALaterSendInTheSameReport() {
    restartNode(1);
    runtime.advanceMs(200);
    CompletableFuture<Long> earlier = recordTimer(300);
    CompletableFuture<Long> later = recordTimer(0);
    runtime.advanceMs(3000);

    assertThat(earlier).isCompletedExceptionally();
    assertThat(later).isCompleted();
  }

  /** A node that has evicted a report allows only for that much time since the born time. */
  @Test
  void denialAfterTheDeadlineShowsNoRetry() {
    failingNodeIds.clear();
    CompletableFuture<Long> timely = recordTimer(0, 10);
    CompletableFuture<Long> late = recordTimer(SendAge.ATTEMPT_TIMEOUT_MS + 1, 10);
    runtime.advanceMs(1000);

    assertThat(timely).isCompletedWithValue(10L);
    assertThat(late).isCompletedWithValue(0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 60_000})
  void timerWithAnOldKeyWaitsForAMajorityToKnowIt(long keyAgeMs) {
    var _ = recordTimer(0, keyAgeMs);
    runtime.advanceMs(1000);
    assertThat(announcement).isNotDone();

    failingNodeIds.remove(1);
    runtime.advanceMs(200);

    assertThat(announcement).isCompleted();
  }

  @Test
  void timerThatNoMajorityKnowsIsRefusedAtItsDeadline() {
    var _ = recordTimer(0, 60_000);
    runtime.advanceMs(SendAge.ATTEMPT_TIMEOUT_MS + 200);

    assertThat(RequestDispatcher.convertFailure(announcement.exceptionNow()).code())
        .isEqualTo(ResponseCode.SERVICE_NOT_AVAILABLE);
  }

  private void restartNode(int nodeId) {
    runtime.advanceMs(500);
    restartTimesByNodeId.put(nodeId, runtime.getClock().getMonotonicMs());
    failingNodeIds.remove(nodeId);
  }

  private final class ScriptedNode implements RequestHandler {
    private final int nodeId;

    ScriptedNode(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public void handleRequest(Request request, ByteBuf body) {
      if (request.type() == FrameType.GET_METADATA) {
        long knownVersion = GetMetadataRequest.decode(body).knownVersion();
        request.sendResponse(
            new MetadataUpdateCache().getUpdateFor(Principal.NODE, metadata, knownVersion, null));
      } else if (request.type() == FrameType.CONFIRM_TIMER_SEND
          && !failingNodeIds.contains(nodeId)) {
        Long restartMs = restartTimesByNodeId.get(nodeId);
        request.sendResponse(
            new TimerSendResponse(
                false,
                restartMs == null
                    ? Long.MAX_VALUE
                    : runtime.getClock().getMonotonicMs() - restartMs));
      } else {
        request.sendError(ErrorCode.OVERLOADED, "scripted failure");
      }
    }

    @Override
    public void onConnectionClosed(ClientConnection connection) {}
  }
}
