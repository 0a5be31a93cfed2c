package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.consumer.state.QueueReservations;
import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.SendResult;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.protocol.MethodCalls;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.TimedJoinRequest;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.move.ReadShardRequest;
import io.pomelo.protocol.producer.OpenSessionRequest;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The work of a move, as counts that do not depend on the machine. */
class MoveCostScenarioTest {
  /** A consumer of topics that are divided between two groups. */
  private static final class SubscribedCluster {
    final Scenario scenario = new Scenario(2);
    final AdminClient admin = new ScriptedClient(scenario).client.newAdminClient();
    final Consumer consumer;
    final int queueCount;

    SubscribedCluster(int topicCount, int queuesPerTopic) {
      queueCount = topicCount * queuesPerTopic;
      String[] names =
          IntStream.range(0, topicCount).mapToObj(index -> "topic-" + index).toArray(String[]::new);
      for (String name : names) {
        var _ = new ScriptedTopic(scenario, name, queuesPerTopic);
      }
      consumer =
          scenario.awaitResult(
              new ScriptedClient(scenario)
                  .client
                  .newConsumer("billing")
                  .topics(names)
                  .startAsync(_ -> {}));
      scenario.runForMs(1000);
    }

    void emptyGroup() {
      scenario.awaitResult(admin.getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING));
      scenario.runUntil(
          "the target has taken the shard over",
          () -> !scenario.listLogLines("Took shard").isEmpty());
      scenario.runForMs(1000);
      assertThat(consumer.getAssignedQueueCount()).isEqualTo(queueCount);
    }
  }

  @Test
  void consumerVisitsOnlyTheQueuesOfAChangedTopic() {
    long callCount = countCalls(OwnedQueue.class, new SubscribedCluster(20, 16));

    assertThat(countCalls(OwnedQueue.class, new SubscribedCluster(80, 16)))
        .isBetween(2 * callCount, 5 * callCount);
  }

  /** The target lacks the subscriptions of a topic with one queue. */
  @Test
  void targetDoesNotSumAllReservationsForEachSubscription() {
    long callCount = countCalls(QueueReservations.class, new SubscribedCluster(40, 1));

    assertThat(countCalls(QueueReservations.class, new SubscribedCluster(160, 1)))
        .isBetween(2 * callCount, 5 * callCount);
  }

  @Test
  void memberReportsAllMovedQueuesInOneRoundTrip() {
    SubscribedCluster cluster = new SubscribedCluster(80, 16);
    Scenario scenario = cluster.scenario;
    List<Machine> targetFollowers = scenario.listFollowers();
    Set<AssignmentId> reportedIds = new HashSet<>();
    scenario.observeRequests(
        FrameType.UPDATE_KEY_LEASES,
        body ->
            UpdateKeyLeasesRequest.decode(body).reports().stream()
                .map(UpdateKeyLeasesRequest.Report::assignment)
                .filter(id -> id.groupId() == 1)
                .forEach(reportedIds::add));
    var _ = cluster.admin.getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING);
    scenario.runUntil(
        "the first report arrives", () -> reportedIds.size() >= UpdateKeyLeasesRequest.MAX_REPORTS);

    targetFollowers.forEach(Scenario::stopNode);
    scenario.runForMs(200);

    // The members of the checked workload report a few more.
    assertThat(reportedIds).hasSizeGreaterThanOrEqualTo(cluster.queueCount / 2);
  }

  @Test
  void moveOfAPartRevokesNoQueueThatStaysAndRepeatsNoJoin() {
    Scenario scenario = new Scenario(2);
    scenario.workload.stopSending();
    var _ = new ScriptedTopic(scenario, "wide", 8000);
    List<Consumer> members = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      members.add(
          scenario.awaitResult(
              new ScriptedClient(scenario)
                  .client
                  .newConsumer("billing")
                  .topics("wide")
                  .startAsync(_ -> {})));
    }
    scenario.runUntil(
        "the members share the queues",
        () -> members.stream().allMatch(member -> member.getAssignedQueueCount() == 2000));
    scenario.runForMs(1000);
    List<String> joiningGroups = new ArrayList<>();
    scenario.observeRequests(
        FrameType.JOIN_GROUP,
        body -> joiningGroups.add(TimedJoinRequest.decode(body).join().consumerGroup()));
    Set<AssignmentId> reportedIds = new HashSet<>();
    scenario.observeRequests(
        FrameType.UPDATE_KEY_LEASES,
        body ->
            UpdateKeyLeasesRequest.decode(body)
                .reports()
                .forEach(report -> reportedIds.add(report.assignment())));
    AtomicInteger releaseCount = new AtomicInteger();
    scenario.observeRequests(
        FrameType.COMMIT_PROGRESS,
        body ->
            CommitProgressRequest.readCommits(
                body, (_, _, _, _, isReleased) -> releaseCount.addAndGet(isReleased ? 1 : 0)));

    AdminClient admin = new ScriptedClient(scenario).client.newAdminClient();
    scenario.awaitResult(admin.getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING));
    scenario.runUntil("a unit has moved", () -> !scenario.listLogLines("Took shard").isEmpty());
    scenario.runForMs(500);

    assertThat(reportedIds).as("ended assignments").hasSizeBetween(2000, 2100);
    assertThat(releaseCount).as("released queues").hasValueLessThan(100);
    assertThat(joiningGroups).doesNotContain("billing");
  }

  @Test
  void producerOpensItsSessionInTheTargetDuringTheFreeze() {
    SplitTopic split = new SplitTopic(2);
    Scenario scenario = split.scenario;
    split.sendBodies("before");
    List<ReplicaGroup> groups = scenario.cluster.getBrokerGroups();
    scenario.observeRequests(
        FrameType.READ_SHARD,
        body -> {
          if (ReadShardRequest.decode(body).mayFreeze()) {
            for (Machine machine : groups.getFirst().getMachines()) {
              var _ = Scenario.blockLinks(machine, groups.getLast().getMachines());
            }
          }
        });
    var _ = split.admin.getGrowth().setGroupStatusAsync(split.sourceGroupId, GroupStatus.DRAINING);
    scenario.runUntil("the shard is frozen", () -> !scenario.listLogLines("Froze shard").isEmpty());
    List<OpenSessionRequest> requests = new ArrayList<>();
    scenario.observeRequests(
        FrameType.OPEN_SESSION, body -> requests.add(OpenSessionRequest.decode(body)));

    CompletableFuture<SendResult> send = split.topic.startSend("during");
    scenario.runForMs(400);

    assertThat(send).isNotDone();
    assertThat(requests).anyMatch(request -> request.sessionId() == OpenSessionRequest.NEW_SESSION);
  }

  /** Returns how often the move of a shard calls any method of {@code type}. */
  private static long countCalls(Class<?> type, SubscribedCluster cluster) {
    return MethodCalls.countCalls(type, cluster::emptyGroup);
  }
}
