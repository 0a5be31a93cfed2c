package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Outage;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.storage.log.LogOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Offers a group more than its CPUs or disks can carry. All times are simulated. */
class OverloadScenarioTest {
  private static final String TOPIC = "bulk";
  private static final int BODY_BYTES = 8000;
  private static final int GROUP_COUNT = 4;
  private static final int HEAVY_CLIENT_COUNT = 4;

  /** Messages per second that a follower can apply, and deliver to its two consumer groups. */
  private static final int SATURATION_RATE = 2000;

  private static final long MAX_LIGHT_LATENCY_MS = 100;

  private static final long CPU_BYTES_PER_SECOND = 3L * SATURATION_RATE * BODY_BYTES;

  /** A new log is also written with zeros, and indexes, timers and checkpoints add a fifth. */
  private static final long DISK_BYTES_PER_SECOND = 24L * SATURATION_RATE * BODY_BYTES / 10;

  /** The sizes of a server with the lowest memory budget. */
  private final Scenario scenario =
      new Scenario(
          1,
          new BrokerOptions(256 << 20, 256 << 20),
          new ReplicaOptions(
              new LogOptions(2 << 20, 48 << 20, /* maxRecycledSegments= */ 4, /* directIo= */ true),
              /* checkpointIntervalBytes= */ 8 << 20,
              /* catchUpRetentionBytes= */ 25 << 20,
              /* minFreeDiskBytes= */ 1 << 20));

  /** For each consumer group, the delay of each timer's first delivery, by message id. */
  private final List<Map<String, Long>> timerDelaysMs = new ArrayList<>();

  private final ScriptedTopic topic = new ScriptedTopic(scenario, TOPIC, 32);
  private final List<ScriptedClient> consumers =
      IntStream.range(0, GROUP_COUNT).mapToObj(this::startConsumer).toList();
  private final List<OfferedLoad> heavyClients =
      IntStream.range(0, HEAVY_CLIENT_COUNT)
          .mapToObj(_ -> new OfferedLoad(scenario, TOPIC, BODY_BYTES))
          .toList();
  private final OfferedLoad lightClient = new OfferedLoad(scenario, TOPIC, 100);
  private final List<Long> deliveryLatenciesMs = new ArrayList<>();
  private final List<Long> timerLatenessesMs = new ArrayList<>();

  /** When the group last regained a majority. A timer's delay counts from no earlier time. */
  private long majorityReturnMs;

  @BeforeEach
  void startLightClient() {
    lightClient.setRate(400);
    scenario.runForMs(1500);
  }

  @Test
  void overloadedProcessorsKeepGoodputAndPunctuality() {
    limitProcessors();

    runPhase(3 * SATURATION_RATE, 5);

    assertOverloadIsContained(5, SATURATION_RATE * 9 / 10);
    assertRecovery();
  }

  @Test
  void overloadedDisksKeepGoodputAndPunctuality() {
    List<Runnable> restorations = limitDisks(20_000);

    runPhase(3 * SATURATION_RATE, 5);

    assertOverloadIsContained(5, SATURATION_RATE * 9 / 10);
    restorations.forEach(Runnable::run);
    assertRecovery();
  }

  @Test
  void oneSlowFollowerLosesItsConsumersAndLimitsNoProducer() {
    Machine follower = scenario.listFollowers().getFirst();
    follower.findInstance().orElseThrow().getCpu().limitThroughput(CPU_BYTES_PER_SECOND / 4);

    runPhase(SATURATION_RATE * 4 / 5, 7);

    assertOverloadIsContained(7, SATURATION_RATE * 4 / 5 * 98 / 100);
    assertThat(heavyClients).allMatch(client -> client.failedCount == 0);
    assertAllTimersArrivePunctually();
  }

  @Test
  void overloadWithOneFollowerDownKeepsGoodputAndPunctuality() {
    limitProcessors();
    Scenario.stopNode(scenario.listFollowers().getFirst());
    scenario.runForMs(1500);

    runPhase(2 * SATURATION_RATE, 5);

    // The leader also receives each message, and serves the consumers of the stopped follower.
    assertOverloadIsContained(5, SATURATION_RATE * 3 / 4 * 85 / 100);
    assertAllTimersArrivePunctually();
  }

  @Test
  void timersStayPunctualAfterAllNodesCrashUnderOverload() {
    List<Runnable> restorations = limitDisks(3000);
    runPhase(2 * SATURATION_RATE, 3);
    crashAllNodes();

    runPhase(2 * SATURATION_RATE, 5);

    restorations.forEach(Runnable::run);
    assertRecovery();
  }

  @Test
  void stoppedConsumerGroupSlowsNoProducerAndNoOtherGroup() {
    limitProcessors();
    consumers.getFirst().machine.pauseProcess();

    runPhase(SATURATION_RATE * 3 / 5, 5);

    assertWithinLimits();
  }

  private void crashAllNodes() {
    try (Outage _ = scenario.beginMajorityOutage()) {
      scenario.cluster.getMachines().forEach(Machine::killProcess);
      scenario.awaitLeader();
      majorityReturnMs = scenario.kernel.getWallTimeMs();
    }
  }

  private List<Runnable> limitDisks(long operationsPerSecond) {
    return scenario.cluster.getMachines().stream()
        .map(
            machine ->
                machine.getDisk().limitThroughput(operationsPerSecond, DISK_BYTES_PER_SECOND))
        .toList();
  }

  private void limitProcessors() {
    scenario
        .cluster
        .getMachines()
        .forEach(
            machine ->
                machine
                    .findInstance()
                    .orElseThrow()
                    .getCpu()
                    .limitThroughput(CPU_BYTES_PER_SECOND));
  }

  /** Offers {@code rate} in all, and records the results of the next {@code seconds} only. */
  private void runPhase(int rate, int seconds) {
    for (OfferedLoad client : heavyClients) {
      client.setRate(rate / HEAVY_CLIENT_COUNT);
      client.resetResults();
    }
    lightClient.resetResults();
    deliveryLatenciesMs.clear();
    timerLatenessesMs.clear();
    scenario.runForMs(1000L * seconds);
  }

  private void assertOverloadIsContained(int seconds, int minGoodput) {
    assertThat(heavyClients)
        .allSatisfy(
            client ->
                assertThat(client.latenciesMs.size() / seconds)
                    .as("goodput of one heavy client")
                    .isGreaterThanOrEqualTo(minGoodput / HEAVY_CLIENT_COUNT));
    assertThat(lightClient.failedCount).isZero();
    assertThat(computeP99(lightClient.latenciesMs))
        .as("light client")
        .isLessThanOrEqualTo(MAX_LIGHT_LATENCY_MS);
    assertThat(computeP99(deliveryLatenciesMs)).as("delivery").isLessThanOrEqualTo(1000);
    assertThat(computeP99(timerLatenessesMs)).as("timer lateness").isLessThanOrEqualTo(1000);
  }

  private void assertRecovery() {
    runPhase(SATURATION_RATE * 3 / 5, 3);
    runPhase(SATURATION_RATE * 3 / 5, 2);
    assertWithinLimits();
    assertAllTimersArrivePunctually();
    scenario.checkPromises();
  }

  /** Stops the load, and checks each acknowledged timer of the whole run. */
  private void assertAllTimersArrivePunctually() {
    lightClient.setRate(0);
    runPhase(0, 6);
    List<String> timerIds = streamClients().flatMap(client -> client.timerIds.stream()).toList();
    for (Map<String, Long> delaysMs : timerDelaysMs) {
      assertThat(timerIds).as("acknowledged timers").isNotEmpty().allMatch(delaysMs::containsKey);
      assertThat(delaysMs.values()).allMatch(delayMs -> delayMs <= 5000);
    }
  }

  private Stream<OfferedLoad> streamClients() {
    return Stream.concat(heavyClients.stream(), Stream.of(lightClient));
  }

  private void assertWithinLimits() {
    for (OfferedLoad client : streamClients().toList()) {
      assertThat(client.failedCount).isZero();
      assertThat(computeP99(client.latenciesMs)).as("acknowledgement").isLessThanOrEqualTo(20);
      assertThat(client.latenciesMs).allMatch(latencyMs -> latencyMs <= 100);
    }
    assertThat(computeP99(deliveryLatenciesMs)).as("delivery").isLessThanOrEqualTo(50);
  }

  private ScriptedClient startConsumer(int groupIndex) {
    ScriptedClient host = new ScriptedClient(scenario);
    Map<String, Long> delaysMs = new HashMap<>();
    timerDelaysMs.add(delaysMs);
    scenario.awaitResult(
        host.client
            .newConsumer("bulk-" + groupIndex)
            .topics(topic.metadata.name())
            .concurrency(1024)
            .startAsync(message -> recordDelivery(message, delaysMs)));
    return host;
  }

  /** The latency counts from the call, so it includes the wait for the acknowledgement. */
  private void recordDelivery(ReceivedMessage message, Map<String, Long> delaysMs) {
    long nowMs = scenario.kernel.getWallTimeMs();
    if (message.getDeliverAtMs() == MessageRecord.NOT_DELAYED) {
      deliveryLatenciesMs.add(nowMs - message.getCreatedAtMs());
    } else {
      timerLatenessesMs.add(nowMs - message.getDeliverAtMs());
      delaysMs.putIfAbsent(
          message.getMessageId(), nowMs - Math.max(message.getDeliverAtMs(), majorityReturnMs));
    }
  }

  private static long computeP99(List<Long> values) {
    return values.stream().sorted().skip(values.size() * 99L / 100).findFirst().orElseThrow();
  }
}
