package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.Scenario.getReplica;
import static io.pomelo.simulation.scenario.Scenario.stopNode;
import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.SendResult;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.fault.UndoList;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.workload.ClientMachine;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Clients that cannot reach the leader, which its followers can. */
class ClientPartitionScenarioTest {
  private static final long RESUME_LIMIT_MS = 2000;

  private final Scenario scenario = new Scenario();
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
  private final Machine leader = scenario.awaitLeader();
  private final List<CompletableFuture<Long>> latenciesMs = new ArrayList<>();

  @Test
  void sendsTimersAndLeasesContinueThroughTheFollowers() {
    RecordingConsumer consumer = topic.startConsumer();
    List<String> timers = listBodies(0, 100);
    topic.sendTimers(timers, scenario.kernel.getWallTimeMs() + 500, 15_000);
    SteadySender sender = new SteadySender(scenario);
    long term = getReplica(leader).getStatus().term();

    Runnable heal = cutOffLeader(topic.sender, consumer.host, sender.getClient());
    consumer.assertTimersArriveOnTime(timers);
    heal.run();
    scenario.runForMs(7000);

    assertThat(sender.stopAndVerify()).isLessThanOrEqualTo(RESUME_LIMIT_MS);
    assertThat(scenario.listLogLines("The lease of a member")).isEmpty();
    assertThat(getReplica(leader).getStatus().term()).isEqualTo(term);
    scenario.checkPromises();
  }

  @Test
  void decisionsAndChecksPassThroughTheFollowers() {
    RecordingConsumer consumer = topic.startConsumer();
    Runnable heal = cutOffLeader(topic.sender, consumer.host);
    TransactionProducer producer =
        topic.sender.newTransactionProducer(_ -> TransactionState.COMMITTED);

    scenario.awaitResult(
        scenario
            .awaitResult(producer.prepareAsync(topic.buildMessage("decided").build()))
            .commitAsync());
    scenario.awaitResult(producer.prepareAsync(topic.buildMessage("checked").build()));
    assertThat(consumer.awaitBodies(2)).containsExactly("decided", "checked");
    scenario.awaitResult(consumer.consumer.closeAsync());
    heal.run();

    // The progress was committed, so the next member starts after both.
    topic.sendBodies(List.of("later"));
    assertThat(topic.startConsumer().awaitBodies(1)).containsExactly("later");
    scenario.checkPromises();
  }

  @Test
  void orderHoldsWhenRelaysFailAndTheDirectRouteReturns() {
    topic.sendBodies(listBodies(0, 1));
    Runnable heal = cutOffLeader(topic.sender);
    sendForMs(3000);
    for (Machine follower : scenario.listFollowers()) {
      Runnable resume = follower.findInstance().orElseThrow().getProcess().pauseThreads();
      sendForMs(3000);
      resume.run();
      sendForMs(1000);
    }
    heal.run();
    sendForMs(7000);
    // Only a direct connection survives this.
    Runnable healFollowers =
        new UndoList()
            .blockBothDirections(
                List.of(topic.sender.machine.getHost()),
                scenario.listFollowers().stream().map(Machine::getHost).toList());
    sendForMs(500);

    assertThat(latenciesMs.getLast()).isCompleted();
    assertThat(latenciesMs).allMatch(latency -> latency.join() <= RESUME_LIMIT_MS);
    int count = latenciesMs.size() + 1;
    assertThat(topic.startConsumer().awaitBodies(count)).isEqualTo(listBodies(0, count));
    healFollowers.run();
    scenario.checkPromises();
  }

  @Test
  void consumerLeavesAReplicaThatDoesNotReceiveItsCredits() {
    RecordingConsumer consumer = topic.startConsumer();
    scenario.runForMs(3000);
    List<Runnable> heals =
        scenario.listFollowers().stream()
            .map(follower -> consumer.host.machine.getHost().blockTarget(follower.getHost()))
            .toList();
    // Together, these exceed the credit that the replica has.
    long dueMs = scenario.kernel.getWallTimeMs() + 1000;
    topic.sendMessages(
        listBodies(0, 80).stream()
            .map(
                key ->
                    topic
                        .buildMessage("x".repeat(1 << 19))
                        .key(key)
                        .deliverAt(Instant.ofEpochMilli(dueMs))
                        .build())
            .toList());
    scenario.runUntil("all timers have arrived", () -> consumer.getBodies().size() >= 80);

    assertThat(consumer.getLatenessMs().getMax()).isLessThanOrEqualTo(5000);
    heals.forEach(Runnable::run);
    scenario.checkPromises();
  }

  @Test
  void clientsWaitForAnElectionWithoutPolling() {
    topic.sendBodies(List.of("earlier"));
    var outage = scenario.beginMajorityOutage();
    Machine follower = scenario.listFollowers().getFirst();
    List<Runnable> restarts = List.of(stopNode(follower), stopNode(leader));
    CompletableFuture<SendResult> send = topic.startSend("waits");
    scenario.runForMs(1000);
    AtomicInteger probeCount = new AtomicInteger();
    scenario.observeRequests(FrameType.GET_NODE_STATUS, _ -> probeCount.incrementAndGet());

    scenario.runForMs(5000);

    // Two a second, for the broker group and for the controller.
    int clientCount = scenario.workload.getClients().size() + 1;
    assertThat(probeCount.get()).isBetween(1, clientCount * 5 * 2 * 2);
    restarts.forEach(Runnable::run);
    scenario.awaitResult(send);
    outage.close();
    scenario.checkPromises();
  }

  /** Cuts the leader off from {@code clients}, and from those of the checked workload. */
  private Runnable cutOffLeader(ScriptedClient... clients) {
    return new UndoList()
        .blockBothDirections(
            List.of(leader.getHost()),
            Stream.concat(
                    Stream.of(clients).map(client -> client.machine),
                    scenario.workload.getClients().stream())
                .map(ClientMachine::getHost)
                .toList());
  }

  private void sendForMs(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
      int number = latenciesMs.size() + 1;
      long startNanos = scenario.kernel.getTimeNanos();
      latenciesMs.add(
          topic
              .startSend(listBodies(number, number + 1).getFirst())
              .thenApply(_ -> (scenario.kernel.getTimeNanos() - startNanos) / Kernel.MILLISECOND));
      scenario.runForMs(20);
    }
  }
}
