package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.stock.ScriptedGrpcProducer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A proxy can end a gRPC call long before its timeout, while the send is still in transit. The
 * system property {@code scenario.seeds} sets the number of seeds.
 */
class AbandonedGrpcSendScenarioTest {
  private static final List<String> CLIENT_KINDS = List.of("GRPC_JAVA", "GRPC_NODE_JS", "GRPC_GO");
  private static final Duration TRANSIT_TIME = Duration.ofSeconds(1);

  private Scenario scenario;
  private ScriptedGrpcProducer producer;
  private RecordingConsumer consumer;
  private String clientKind;

  @Test
  void abandonedSendIsNotStoredBehindItsSuccessor() {
    for (String kind : CLIENT_KINDS) {
      startCluster(1, kind);
      scenario.awaitResult(sendMessage(1, TRANSIT_TIME, /* isAbandoned= */ true));
      storeMessage(1);
      storeMessage(2);
      scenario.runForMs(3000);

      assertThat(consumer.awaitBodies(2)).as("order of %s", kind).containsExactly("1", "2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"GRPC_JAVA", "GRPC_NODE_JS", "GRPC_GO"})
  void overtakenSendOfAWaitingClientIsStored(String kind) {
    startCluster(1, kind);
    CompletableFuture<Boolean> overtaken = sendMessage(1, TRANSIT_TIME, /* isAbandoned= */ false);
    scenario.runForMs(10);
    storeMessage(2);

    assertThat(scenario.awaitResult(overtaken)).isTrue();
    assertThat(consumer.awaitBodies(2)).containsExactly("2", "1");
  }

  @Test
  void randomlyAbandonedSendsKeepTheOrderOfTheirKey() {
    LongStream.rangeClosed(1, Long.getLong("scenario.seeds", 3)).forEach(this::runSends);
  }

  private void runSends(long seed) {
    startCluster(seed, CLIENT_KINDS.get((int) (seed % CLIENT_KINDS.size())));
    SeededRandom random = scenario.kernel.getRandom();
    List<Integer> acknowledgedNumbers = new ArrayList<>();
    for (int number = 0; number < 60; number++) {
      boolean isAbandoned = random.nextBoolean(0.4);
      Duration transitTime = Duration.ofMillis(random.nextLogUniform(1, isAbandoned ? 4000 : 50));
      if (scenario.awaitResult(sendMessage(number, transitTime, isAbandoned))) {
        acknowledgedNumbers.add(number);
      }
      scenario.runForMs(random.nextLogUniform(1, 300));
    }
    scenario.runForMs(6000);

    assertThat(consumer.getBodies().stream().map(Integer::valueOf).toList())
        .as("order of seed %d", seed)
        .isNotEmpty()
        .containsAll(acknowledgedNumbers)
        .isSorted();
  }

  private void startCluster(long seed, String kind) {
    clientKind = kind;
    scenario = Scenario.startWithSeed(seed, FormatVersion.CURRENT, 1);
    scenario.workload.stopSending();
    ScriptedTopic topic = new ScriptedTopic(scenario, ScriptedGrpcProducer.TOPIC, 1);
    consumer = topic.startConsumer();
    producer =
        new ScriptedGrpcProducer(
            scenario.kernel, scenario.cluster, topic.sender.process.getRuntime());
    scenario.runForMs(3000);
  }

  private void storeMessage(int number) {
    assertThat(scenario.awaitResult(sendMessage(number, Duration.ZERO, /* isAbandoned= */ false)))
        .isTrue();
  }

  private CompletableFuture<Boolean> sendMessage(
      int number, Duration transitTime, boolean isAbandoned) {
    Machine node =
        scenario.kernel.getRandom().chooseElement(scenario.cluster.listMachinesInService());
    return producer.sendMessage(
        clientKind, node, "order", Integer.toString(number), transitTime, isAbandoned);
  }
}
