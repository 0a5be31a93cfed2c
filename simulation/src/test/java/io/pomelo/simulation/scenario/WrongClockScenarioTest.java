package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.TransactionState;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.KeyHash;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.stock.RemotingChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One node of a broker group has a wrong wall clock, and receives the requests. */
class WrongClockScenarioTest {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long TWO_YEARS_MS = Duration.ofDays(730).toMillis();
  private static final String ORDER_KEY = "order";
  private static final long DELAY_MS = 30_000;
  private static final long MAX_LATENESS_MS = 5000;

  /** The times of the acknowledged sends by body, in send order. */
  private final Map<String, Long> sendTimesMs = new LinkedHashMap<>();

  private final Map<String, Long> arrivalTimesMs = new HashMap<>();
  private RemotingTopic cluster;
  private Scenario scenario;
  private RecordingConsumer consumer;
  private ClientRuntime runtime;
  private Machine node;
  private RemotingChannel channel;
  private int sendCount;

  @Test
  void delayCountsFromTheMajorityAfterARestartOfAllNodes() {
    startCluster(1);
    restartAllNodes(-HOUR_MS, 4000);

    assertTimersArriveOnTimeAndInOrder();
  }

  @Test
  void slowProbesDoNotReorderEqualDelays() {
    startCluster(1);
    node.getClock().stepWallTime(1000);
    sendTimersWithSlowFollower(scenario.listFollowers().getFirst(), 200);

    assertTimersArriveOnTimeAndInOrder();
  }

  @Test
  void clockThatIsYearsBehindRefusesNoTimer() {
    startCluster(1);
    node.getClock().stepWallTime(-TWO_YEARS_MS);

    assertThat(sendTimer()).as("response code").isEqualTo(ResponseCode.SUCCESS);
    assertTimersArriveOnTimeAndInOrder();
  }

  @Test
  void fastLeaderChecksANewTransactionEvery15Seconds() {
    startCluster(1);
    node.getClock().stepWallTime(HOUR_MS);
    List<String> checkedIds = new ArrayList<>();
    scenario.awaitResult(
        cluster
            .topic
            .sender
            .newTransactionProducer(
                check -> {
                  checkedIds.add(check.transactionId());
                  return TransactionState.UNKNOWN;
                })
            .prepareAsync(cluster.topic.buildMessage("open").build()));
    scenario.runForMs(40_000);
    checkedIds.clear();

    scenario.runForMs(32_000);

    assertThat(checkedIds).as("check count").hasSizeGreaterThanOrEqualTo(2);
    assertThat(scenario.listLogLines("has been open for")).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "remoting-fast-clock-of-two-delays-timers", message = "lateness")
  void fastClockOfTwoDoesNotProlongADelay() {
    startCluster(1);
    Runnable restart = Scenario.stopNode(listPeers().getFirst());
    restartAllNodes(HOUR_MS, 4000);
    restart.run();

    assertTimersArriveOnTimeAndInOrder();
  }

  /** Transaction checks and retries wait for the same clocks as a delay does. */
  @Test
  void nodeWithoutItsPeersTakesTheTimeOfAnotherGroup() {
    cluster = new RemotingTopic(1, 2);
    scenario = cluster.scenario;
    runtime = cluster.topic.sender.process.getRuntime();
    consumer = cluster.topic.startConsumer();
    int ownerId =
        cluster.topic.metadata.routeKey(KeyHash.hashKey(ORDER_KEY.getBytes(UTF_8))).groupId();
    List<Machine> machines = scenario.cluster.getBrokerGroups().get(1 - ownerId).getMachines();
    node = machines.getFirst();
    var _ = scenario.beginMajorityOutage();
    machines.stream().skip(1).forEach(Scenario::stopNode);
    node.getClock().stepWallTime(-HOUR_MS);
    openChannel();
    scenario.runForMs(3000);

    assertThat(sendTimer()).as("response code").isEqualTo(ResponseCode.SUCCESS);
    assertTimersArriveOnTimeAndInOrder();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 12);
  }

  /** Any one clock is wrong by a second to two years, in either direction. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void oneWrongClockChangesNoDelayThroughRestarts(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long errorMs = (long) (1000 * Math.pow(TWO_YEARS_MS / 1000.0, (seed - 1) / 11.0));
    startCluster(seed);
    List<Machine> nodes = scenario.cluster.getBrokerGroups().getFirst().getMachines();
    node = nodes.get(random.nextInt(nodes.size()));
    List<Machine> peers = listPeers();
    Machine wrongNode = random.nextInt(4) == 0 ? peers.getFirst() : node;
    wrongNode.getClock().stepWallTime(seed % 2 == 0 ? -errorMs : errorMs);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      restartAllNodes(0, random.nextLong(3000, 6000));
      scenario.awaitRecovery();
      scenario.runForMs(3000);
      openChannel();
      sendTimersWithSlowFollower(peers.get(random.nextInt(2)), random.nextLong(20, 200));
      assertTimersArriveOnTimeAndInOrder();
    }
  }

  private List<Machine> listPeers() {
    return scenario.cluster.getBrokerGroups().getFirst().getMachines().stream()
        .filter(machine -> !machine.equals(node))
        .toList();
  }

  private void startCluster(long seed) {
    cluster = new RemotingTopic(seed, 1);
    scenario = cluster.scenario;
    runtime = cluster.topic.sender.process.getRuntime();
    consumer = cluster.topic.startConsumer();
    node = scenario.awaitLeader();
    openChannel();
    sendTimersFor(100);
  }

  private void openChannel() {
    channel = new RemotingChannel(runtime, node);
  }

  /** The node returns first, and has sends of different keys waiting when its peers return. */
  private void restartAllNodes(long clockErrorMs, long peerDelayMs) {
    var outage = scenario.beginMajorityOutage();
    List<Runnable> peerRestarts = listPeers().stream().map(Scenario::stopNode).toList();
    Runnable restart = Scenario.stopNode(node);
    node.getClock().stepWallTime(clockErrorMs);
    restart.run();
    scenario.runForMs(8000);
    runtime.schedule(Duration.ofMillis(peerDelayMs), () -> peerRestarts.forEach(Runnable::run));
    long endMs = scenario.kernel.getWallTimeMs() + peerDelayMs + 15_000;
    int acknowledgedCount = sendTimesMs.size();
    while (sendTimesMs.size() == acknowledgedCount) {
      assertThat(scenario.kernel.getWallTimeMs()).as("time of the recovery").isLessThan(endMs);
      openChannel();
      var _ = startSend("key-" + sendCount);
      scenario.runForMs(100);
      recordArrivals();
    }
    outage.close();
  }

  /** The latency of {@code follower} alternates, so successive probes of its clock differ. */
  private void sendTimersWithSlowFollower(Machine follower, long latencyMs) {
    for (int round = 0; round < 3; round++) {
      Runnable undo = follower.getHost().delayPackets(latencyMs * Kernel.MILLISECOND);
      sendTimersFor(1500);
      undo.run();
      sendTimersFor(1500);
    }
  }

  private void sendTimersFor(long durationMs) {
    long endMs = scenario.kernel.getWallTimeMs() + durationMs;
    while (scenario.kernel.getWallTimeMs() < endMs) {
      assertThat(sendTimer()).as("response code").isEqualTo(ResponseCode.SUCCESS);
      scenario.runForMs(20);
    }
  }

  private int sendTimer() {
    CompletableFuture<Integer> code = startSend(ORDER_KEY);
    scenario.runUntil("the send ends", () -> recordArrivals() && code.isDone());
    return code.join();
  }

  /** Returns the response code. */
  private CompletableFuture<Integer> startSend(String key) {
    int opaque = ++sendCount;
    String body = key + ":" + opaque;
    long sendTimeMs = scenario.kernel.getWallTimeMs();
    Map<String, String> fields =
        Map.of(
            "topic",
            RemotingTopic.NAME,
            "producerGroup",
            "shop",
            "queueId",
            "0",
            "bornTimestamp",
            Long.toString(sendTimeMs),
            "properties",
            "__SHARDINGKEY\1%s\2TIMER_DELAY_MS\1%d\2".formatted(key, DELAY_MS));
    CompletableFuture<Integer> code = new CompletableFuture<>();
    RemotingChannel target = channel;
    runtime.execute(
        () ->
            target.sendRequest(
                RequestCode.SEND_MESSAGE.getCode(),
                opaque,
                fields,
                body,
                response -> code.complete(response.code())));
    return code.whenComplete(
        (result, _) -> {
          if (result == ResponseCode.SUCCESS) {
            sendTimesMs.put(body, sendTimeMs);
          }
        });
  }

  /** Returns true, for use in a condition. */
  private boolean recordArrivals() {
    List<String> bodies = consumer.getBodies();
    for (int index = arrivalTimesMs.size(); index < bodies.size(); index++) {
      arrivalTimesMs.putIfAbsent(bodies.get(index), scenario.kernel.getWallTimeMs());
    }
    return true;
  }

  private void assertTimersArriveOnTimeAndInOrder() {
    long endMs = scenario.kernel.getWallTimeMs() + DELAY_MS + MAX_LATENESS_MS;
    scenario.runUntil(
        "the timers are due", () -> recordArrivals() && scenario.kernel.getWallTimeMs() > endMs);
    sendTimesMs.forEach(
        (body, sendTimeMs) ->
            assertThat(arrivalTimesMs.getOrDefault(body, Long.MAX_VALUE) - sendTimeMs - DELAY_MS)
                .as("lateness of " + body)
                .isBetween(0L, MAX_LATENESS_MS));
    assertThat(consumer.getBodies().stream().filter(body -> body.startsWith(ORDER_KEY)))
        .as("delivery order")
        .containsExactlyElementsOf(
            sendTimesMs.keySet().stream().filter(body -> body.startsWith(ORDER_KEY)).toList());
  }
}
