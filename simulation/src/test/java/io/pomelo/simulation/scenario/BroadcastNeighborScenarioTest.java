package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A broadcast consumer that starts after a split, on a connection on which others query the queues'
 * ends. The system property {@code scenario.seeds} sets the number of seeds.
 */
class BroadcastNeighborScenarioTest {
  private static final int INHERITED_COUNT = 8;
  private static final int PARENT = 0;
  private static final int CHILD = 1;
  private static final long NO_OFFSET = -1;

  /** What else uses the connection. */
  enum Neighbor {
    NONE,
    NEW_CONSUMER,
    /** Queries the ends, and does not pull. */
    LAG_GAUGE
  }

  /**
   * @param parentOffset the consumer's stored offset, or {@link #NO_OFFSET}
   * @param reportsOffsets false for a lite-pull consumer of client 4.x
   */
  record Start(ConsumerKind kind, long parentOffset, boolean reportsOffsets, Neighbor neighbor) {}

  private RemotingTopic topic;
  private int startCount;

  @Test
  void newConsumerDoesNotMakeItsNeighborSkipAChild() {
    splitTopic(1);
    checkStart(new Start(ConsumerKind.PUSH, 3, true, Neighbor.NEW_CONSUMER));
  }

  @Test
  void consumerAtTheEndOfTheParentSkipsNoChildAfterAQueryOfALagGauge() {
    splitTopic(1);
    checkStart(new Start(ConsumerKind.PUSH, INHERITED_COUNT, true, Neighbor.LAG_GAUGE));
  }

  @Test
  void consumerThatReportsNoOffsetsSkipsNoChildBesideANewConsumer() {
    splitTopic(1);
    checkStart(new Start(ConsumerKind.LITE_PULL, INHERITED_COUNT, false, Neighbor.NEW_CONSUMER));
  }

  @Test
  void newConsumersOfOneConnectionStartAChildAtItsEnd() {
    splitTopic(1);
    checkStart(new Start(ConsumerKind.PUSH, NO_OFFSET, true, Neighbor.NEW_CONSUMER));
    checkStart(new Start(ConsumerKind.LITE_PULL, NO_OFFSET, false, Neighbor.NEW_CONSUMER));
  }

  @Test
  void randomStartsSkipOnlyMessagesThatPrecedeTheConsumer() {
    LongStream.rangeClosed(1, Long.getLong("scenario.seeds", 2)).forEach(this::runStarts);
  }

  private void runStarts(long seed) {
    splitTopic(seed);
    SeededRandom random = topic.scenario.kernel.getRandom();
    for (int count = 0; count < 20; count++) {
      ConsumerKind kind = random.chooseElement(List.of(ConsumerKind.PUSH, ConsumerKind.LITE_PULL));
      Neighbor neighbor = random.chooseElement(List.of(Neighbor.values()));
      long parentOffset = random.chooseElement(List.of(NO_OFFSET, 3L, (long) INHERITED_COUNT));
      // Without a report, a gauge's query and this offset give the requests of a new consumer.
      boolean needsReport = neighbor == Neighbor.LAG_GAUGE && parentOffset == INHERITED_COUNT;
      checkStart(new Start(kind, parentOffset, needsReport || random.nextBoolean(), neighbor));
    }
  }

  /** Only the child has messages since the split, and none is recent. */
  private void splitTopic(long seed) {
    topic = new RemotingTopic(seed, 1);
    topic.sendMessages(INHERITED_COUNT);
    topic.raiseQueueCount(2);
    // The child has the upper half of the hashes.
    String childKey =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "key-" + number)
            .filter(
                key ->
                    KeyHash.getRoutingHash(KeyHash.hashKey(key.getBytes(UTF_8)))
                        >= KeyHash.ROUTING_HASH_COUNT / 2)
            .findFirst()
            .orElseThrow();
    topic.sendMessages(List.of(childKey, childKey));
    topic.scenario.runForMs(70_000);
  }

  private void checkStart(Start start) {
    ScriptedRemotingClient client = topic.connectToNode(0, 0);
    Subscriber consumer = RemotingTopic.createSubscriber("cache-" + ++startCount, start.kind());
    Subscriber neighbor = RemotingTopic.createSubscriber("audit-" + startCount, start.kind());
    client.sendHeartbeat("client", "BROADCASTING", List.of(consumer, neighbor));
    if (start.reportsOffsets()) {
      client.channel.setResponseBody(formatReport(start.parentOffset()));
    }
    long endOffset = topic.getMessageCount();
    if (start.neighbor() != Neighbor.NONE) {
      assertThat(queryEnd(client, PARENT)).isEqualTo(INHERITED_COUNT);
      assertThat(queryEnd(client, CHILD)).isEqualTo(endOffset);
    }
    long parentOffset =
        start.parentOffset() == NO_OFFSET ? queryEnd(client, PARENT) : start.parentOffset();
    queryEnd(client, CHILD);

    List<CompletableFuture<Response>> pulls = new ArrayList<>();
    pulls.add(client.startPull(consumer, CHILD, endOffset, 1));
    pulls.add(client.startPull(consumer, PARENT, parentOffset, 1));
    if (start.neighbor() == Neighbor.NEW_CONSUMER) {
      pulls.add(client.startPull(neighbor, PARENT, INHERITED_COUNT, 1));
      pulls.add(client.startPull(neighbor, CHILD, endOffset, 1));
    }
    pulls.forEach(topic.scenario::awaitResult);

    Response response = pulls.getFirst().resultNow();
    long childOffset =
        ScriptedRemotingClient.listDeliveries(response).stream()
            .mapToLong(ScriptedRemotingClient.Delivery::offset)
            .findFirst()
            .orElseGet(() -> response.getLong("nextBeginOffset"));
    if (start.parentOffset() == NO_OFFSET) {
      assertThat(childOffset).as("start of a new consumer: %s", start).isEqualTo(endOffset);
    } else {
      assertThat(childOffset).as("%s skips the child", start).isLessThanOrEqualTo(INHERITED_COUNT);
    }
  }

  private static long queryEnd(ScriptedRemotingClient client, int queueNumber) {
    return client.queryOffset(
        RequestCode.GET_MAX_OFFSET,
        RemotingTopic.createSubscriber("", ConsumerKind.PULL),
        queueNumber);
  }

  private static String formatReport(long parentOffset) {
    String entry =
        "{\"brokerName\":\"group-0\",\"queueId\":%d,\"topic\":\"%s\"}:{\"commitOffset\":%d}";
    return "{\"mqTable\":{%s,%s}}"
        .formatted(
            entry.formatted(PARENT, RemotingTopic.NAME, parentOffset),
            entry.formatted(CHILD, RemotingTopic.NAME, NO_OFFSET));
  }
}
