package io.pomelo.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.FakeGroup.StoredRecord;
import io.pomelo.client.runtime.MemoryNode;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends through random faults, and checks every reported outcome against what was stored. */
class ProducerRandomFaultTest {
  private static final List<String> KEYS =
      IntStream.range(0, 12).mapToObj(i -> FakeCluster.findKey(i % 2, i / 2)).toList();

  /** A send whose body is its index. */
  private static final class TrackedSend {
    final String key;
    SendResult result;
    Throwable failure;
    int sendCountAtCompletion = -1;

    TrackedSend(String key) {
      this.key = key;
    }
  }

  private final List<TrackedSend> sends = new ArrayList<>();
  private FakeCluster cluster;
  private Producer producer;
  private Random random;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("pomelo.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void outcomesMatchStoredRecords(long seed) {
    cluster = new FakeCluster(seed);
    random = new Random(seed);
    producer =
        cluster.client.newProducer(
            ProducerOptions.DEFAULT
                .withSendTimeout(Duration.ofMillis(200 + random.nextInt(1500)))
                .withBlockWhenFull(false));
    cluster.scripts.put(FrameType.PRODUCE, this::handleUnreliably);
    cluster.scripts.put(FrameType.OPEN_SESSION, this::handleUnreliably);
    cluster.groups.forEach(group -> group.rejectionFilter = stored -> random.nextInt(100) == 0);
    for (int step = 0; step < 3000; step++) {
      sendMessage(KEYS.get(random.nextInt(KEYS.size())));
      if (random.nextInt(25) == 0) {
        injectFault();
      }
      cluster.runtime.advanceMs(random.nextInt(8));
    }
    repairCluster();
    KEYS.forEach(this::sendMessage);
    cluster.awaitResult(producer.closeAsync());

    assertThat(sends.subList(3000, sends.size()))
        .allSatisfy(send -> assertThat(send.failure).isNull());
    assertThat(sends).anyMatch(send -> send.failure != null);
    checkOutcomes(collectStoredIds());
    assertThat(cluster.runtime.getAllocatedBytes()).isZero();
  }

  private void sendMessage(String key) {
    String padding = random.nextInt(200) == 0 ? " ".repeat(300_000) : "";
    Message message = FakeCluster.createMessage(key, sends.size() + padding);
    TrackedSend send = new TrackedSend(key);
    sends.add(send);
    var unused =
        producer
            .sendAsync(message)
            .whenComplete(
                (result, failure) -> {
                  send.result = result;
                  send.failure = failure;
                  send.sendCountAtCompletion = sends.size();
                });
  }

  private void handleUnreliably(Request request, ByteBuf body, Supplier<Encodable> handler) {
    switch (random.nextInt(60)) {
      case 0 -> request.sendError(ErrorCode.OVERLOADED, "overloaded");
      case 1 -> request.sendError(ErrorCode.LEADERSHIP_LOST, "never committed");
      case 2 -> FakeCluster.applyAndLoseLeadership().handleRequest(request, body, handler);
      case 3 -> {
        request.sendError(ErrorCode.LEADERSHIP_LOST, "committed much later");
        cluster.runtime.schedule(
            Duration.ofMillis(random.nextInt(3000)), () -> applyWithoutResponse(handler));
      }
      default -> {
        Encodable response = handler.get();
        cluster.runtime.schedule(
            Duration.ofMillis(random.nextInt(30)), () -> request.sendResponse(response));
      }
    }
  }

  private static void applyWithoutResponse(Supplier<Encodable> handler) {
    try {
      var unused = handler.get();
    } catch (PomeloException e) {
      // The request was fenced or out of order, which nobody learns.
    }
  }

  private void injectFault() {
    int nodeId = random.nextInt(FakeCluster.CLUSTER_SIZE);
    MemoryNode node = cluster.nodes.get(nodeId);
    FakeGroup group = cluster.groups.get(nodeId / 3);
    switch (random.nextInt(10)) {
      case 0 -> node.kill();
      case 1 -> node.pause();
      case 2 -> node.resetConnections();
      case 3 -> group.expireSessions();
      case 4 -> group.electLeader(FakeCluster.NO_LEADER);
      case 5, 6, 7 -> group.electLeader(nodeId);
      default -> cluster.nodes.forEach(MemoryNode::resume);
    }
  }

  private void repairCluster() {
    cluster.scripts.clear();
    cluster.nodes.forEach(MemoryNode::resume);
    for (int groupId = 0; groupId < cluster.groups.size(); groupId++) {
      cluster.groups.get(groupId).rejectionFilter = stored -> false;
      cluster.groups.get(groupId).electLeader(groupId * 3);
    }
    cluster.runtime.advanceMs(4000);
  }

  /** Returns message ids by send index, and checks that each key is in order without duplicates. */
  private Map<Integer, String> collectStoredIds() {
    Map<Integer, String> storedIds = new HashMap<>();
    Map<String, Integer> lastIndexes = new HashMap<>();
    for (int groupId = 0; groupId < cluster.groups.size(); groupId++) {
      for (StoredRecord stored : cluster.groups.get(groupId).records) {
        int index = Integer.parseInt(stored.body());
        assertThat(index).isGreaterThan(lastIndexes.getOrDefault(stored.key(), -1));
        lastIndexes.put(stored.key(), index);
        storedIds.put(index, "1f2e3d4c-" + groupId + "-" + stored.position());
      }
    }
    return storedIds;
  }

  private void checkOutcomes(Map<Integer, String> storedIds) {
    Map<String, Integer> failureEndIndexes = new HashMap<>();
    for (int index = 0; index < sends.size(); index++) {
      TrackedSend send = sends.get(index);
      if (send.result != null) {
        assertThat(send.result.getMessageId()).isEqualTo(storedIds.get(index));
        assertThat(index)
            .as("send called before its predecessor's failure was reported")
            .isGreaterThanOrEqualTo(failureEndIndexes.getOrDefault(send.key, 0));
        continue;
      }
      failureEndIndexes.merge(send.key, send.sendCountAtCompletion, Math::max);
      if (send.failure instanceof SendRefusedException) {
        assertThat(storedIds.get(index)).as("id of refused send %d", index).isNull();
      } else {
        assertThat(send.failure).isInstanceOf(SendOutcomeUnknownException.class);
      }
    }
  }
}
