package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.ConsumerGroupDescription.QueueLag;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.Kernel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** A listing or count that asks each broker group includes a moving shard exactly once. */
class MoveListingScenarioTest {
  private static final int ITEM_COUNT = 10;
  private static final int MAX_CONCURRENT_QUERIES = 8;

  private final Scenario scenario = new Scenario(2);
  private final SplitTopic split = new SplitTopic(scenario);
  private final List<String> bodies = ScriptedTopic.listBodies(0, ITEM_COUNT);

  @Test
  void listsAllTransactions() {
    bodies.forEach(split::prepareTransaction);

    checkResultsDuringMove(
        admin ->
            admin.listTransactionsAsync(
                transaction -> transaction.topic().equals(SplitTopic.NAME), Integer.MAX_VALUE),
        List::size);
  }

  @Test
  void describesAllQueues() {
    createLag();

    checkResultsDuringMove(
        admin -> admin.getConsumerGroups().describeGroupAsync(SplitTopic.NAME),
        group -> group.queues().stream().mapToLong(QueueLag::lag).sum());
  }

  @Test
  void sumsTheLagOfAllQueues() {
    createLag();

    checkResultsDuringMove(
        admin -> admin.getConsumerGroups().listSubscriptionsAsync(),
        subscriptions ->
            subscriptions.stream()
                .filter(subscription -> subscription.topic().equals(SplitTopic.NAME))
                .mapToLong(SubscriptionTotals::lag)
                .sum());
  }

  @Test
  void countsAllTimers() {
    long dueMs = scenario.kernel.getWallTimeMs() + Duration.ofDays(100).toMillis();
    split.topic.sendTimers(bodies, dueMs, 10);

    checkResultsDuringMove(
        admin -> admin.getMessages().countTimersAsync(dueMs, dueMs + 1000, Duration.ofSeconds(1)),
        counts -> counts.stream().mapToLong(TimerCount::count).sum());
  }

  private void createLag() {
    split.createSubscription();
    split.topic.sendBodies(bodies);
  }

  /** Separates the target's activation from the source's handover. */
  private void delayActivation() {
    for (Machine machine :
        scenario.cluster.getBrokerGroups().get(1 - split.sourceGroupId).getMachines()) {
      scenario.kernel.scheduleEvent(200 * Kernel.MILLISECOND, machine.getDisk().stallTasks());
    }
  }

  private <T> void checkResultsDuringMove(
      Function<AdminClient, CompletableFuture<T>> query, ToLongFunction<T> counter) {
    scenario.workload.stopSending();
    List<CompletableFuture<T>> results = new ArrayList<>();
    scenario.observeRequests(FrameType.DECIDE_MOVE, _ -> delayActivation());
    split.startMove();
    for (int elapsedMs = 0;
        !scenario.cluster.listRemovedGroupIds().contains(split.sourceGroupId);
        elapsedMs++) {
      assertThat(elapsedMs).as("ms until the source is removed").isLessThan(60_000);
      if (results.stream().filter(result -> !result.isDone()).count() < MAX_CONCURRENT_QUERIES) {
        results.add(query.apply(split.admin));
      }
      scenario.runForMs(1);
    }

    assertThat(results.stream().map(scenario::awaitResult).map(counter::applyAsLong).distinct())
        .as("distinct results")
        .containsExactly((long) ITEM_COUNT);
  }
}
