package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each key has an open transaction over several topics while two groups are added at once. */
class TransactionGrowthTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int KEY_COUNT = 100;

  /** Each added group's share of these queues needs several handovers. */
  private static final Map<String, Integer> QUEUE_COUNTS_BY_TOPIC =
      Map.of("single", 1, "double", 2, "odd", 7, "wide", 13_000);

  private final Map<String, List<Integer>> committedRounds = new HashMap<>();
  private final Map<String, List<Integer>> receivedRounds = new ConcurrentHashMap<>();
  private int round;

  @Test
  void committedMessagesArriveInOrderThroughTheHandoversAndALeaderFailure(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(256L << 20)
                .diskBudget(512L << 20)
                .start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      AdminClient admin = client.newAdminClient();
      QUEUE_COUNTS_BY_TOPIC.forEach(admin::createTopic);
      TransactionProducer producer =
          client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
      try (Consumer _ = startConsumer(client)) {
        List<Transaction> open = prepareRound(producer);
        cluster.addGroups(2);
        admin.getGrowth().startRebalance();
        boolean hasKilledLeader = false;
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!hasKilledLeader || isMoving(admin)) {
          assertThat(System.nanoTime() - deadlineNanos).as("time beyond the deadline").isNegative();
          if (!hasKilledLeader && admin.describeTopic("wide").listGroupIds().size() > 1) {
            cluster.killNode(cluster.awaitLeader(0));
            hasKilledLeader = true;
          }
          decideRound(open);
          open = prepareRound(producer);
        }
        decideRound(open);

        for (String topic : QUEUE_COUNTS_BY_TOPIC.keySet()) {
          assertThat(admin.describeTopic(topic).listGroupIds()).as(topic).containsExactly(0, 1, 2);
        }
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () ->
                    committedRounds.forEach(
                        (key, rounds) ->
                            assertThat(receivedRounds.get(key)).as(key).isEqualTo(rounds)));
      }
    }
  }

  /** Records the first delivery of each message. */
  private Consumer startConsumer(PomeloClient client) {
    return client
        .newConsumer("stock")
        .topics(QUEUE_COUNTS_BY_TOPIC.keySet())
        .ordered()
        .start(
            message ->
                receivedRounds.merge(
                    message.getTopic() + "/" + message.getKey(),
                    List.of(Integer.valueOf(message.getBodyAsString())),
                    (previous, added) -> {
                      var rounds = new LinkedHashSet<>(previous);
                      rounds.addAll(added);
                      return List.copyOf(rounds);
                    }));
  }

  private static boolean isMoving(AdminClient admin) {
    GrowthStatus status = admin.getGrowth().describeGrowth();
    return !status.movingGroupIds().isEmpty() || !status.moves().isEmpty();
  }

  private List<Transaction> prepareRound(TransactionProducer producer) {
    String body = Integer.toString(++round);
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(
            key ->
                producer.prepareAsync(
                    QUEUE_COUNTS_BY_TOPIC.keySet().stream()
                        .map(topic -> Message.builder(topic).key("key-" + key).body(body).build())
                        .toList()))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private void decideRound(List<Transaction> transactions) {
    List<CompletableFuture<Void>> decisions = new ArrayList<>();
    for (int key = 0; key < KEY_COUNT; key++) {
      if ((key + round) % 4 == 0) {
        decisions.add(transactions.get(key).rollbackAsync());
        continue;
      }
      decisions.add(transactions.get(key).commitAsync());
      for (String topic : QUEUE_COUNTS_BY_TOPIC.keySet()) {
        committedRounds.computeIfAbsent(topic + "/key-" + key, _ -> new ArrayList<>()).add(round);
      }
    }
    decisions.forEach(CompletableFuture::join);
  }
}
