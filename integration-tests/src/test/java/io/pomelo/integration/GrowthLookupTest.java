package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Looks up stored messages and timers while their queues are split or moved. */
@Timeout(300)
class GrowthLookupTest {
  private static final String TOPIC = "orders";
  private static final int KEY_COUNT = 200;
  private static final int MAX_QUEUE_COUNT = 150;

  /** Below a leader's limit of concurrent searches. */
  private static final int THREAD_COUNT = 12;

  @TempDir Path directory;

  /** The number of occurrences of each wrong result. */
  private final Map<String, Integer> wrongResults = new ConcurrentHashMap<>();

  private final Semaphore finishedLookups = new Semaphore(0);
  private LocalCluster cluster;
  private PomeloClient client;
  private PomeloClient operatorClient;
  private AdminClient admin;
  private AdminClient operator;
  private List<SendResult> messages;
  private List<SendResult> timers;

  @AfterEach
  void stopCluster() throws Exception {
    client.close();
    operatorClient.close();
    cluster.close();
  }

  @Test
  void idFindsItsMessageDuringSplits() throws Throwable {
    startCluster(1);
    assertLookupsSucceed(this::splitQueues);
  }

  @Test
  void searchIsCompleteAcrossASplit() throws Exception {
    startCluster(1);
    assertSearchIsComplete(() -> operator.getGrowth().raiseQueueCount(TOPIC, 8));
  }

  @Test
  void idFindsItsMessageDuringMoves() throws Throwable {
    startCluster(2);
    assertLookupsSucceed(this::moveShardsRepeatedly);
  }

  @Test
  void searchIsCompleteAcrossAMove() throws Exception {
    startCluster(2);
    assertSearchIsComplete(() -> removeGroup(1));
  }

  private void startCluster(int groupCount) throws Exception {
    cluster = TestClusters.startCluster(directory, groupCount);
    client = PomeloClient.builder().servers(cluster.getServers()).build();
    operatorClient = PomeloClient.builder().servers(cluster.getServers()).build();
    admin = client.newAdminClient();
    operator = operatorClient.newAdminClient();
    operator.createTopic(TOPIC, 2);
    try (Producer producer = client.newProducer()) {
      messages = sendToEachKey(producer, false);
      timers = sendToEachKey(producer, true);
    }
  }

  private static List<SendResult> sendToEachKey(Producer producer, boolean isDelayed) {
    List<CompletableFuture<SendResult>> results = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      Message.Builder message = Message.builder(TOPIC).key("key-" + index).body("body");
      results.add(
          producer.sendAsync((isDelayed ? message.delay(Duration.ofDays(360)) : message).build()));
    }
    return results.stream().map(CompletableFuture::join).toList();
  }

  private void getById(int index) {
    String id = (index % 2 == 0 ? messages : timers).get(index).getMessageId();
    try {
      admin.getMessages().getMessage(id);
    } catch (PomeloException e) {
      addWrongResult((index % 2 == 0 ? "message: " : "timer: ") + e.getErrorCode());
    }
  }

  /** Reads the first page before {@code growth}, and the rest after it. */
  private void assertSearchIsComplete(Runnable growth) {
    MessageSearch search = admin.getMessages().findMessages(MessageQuery.ALL.withTopic(TOPIC));
    List<MessageDetails> results = new ArrayList<>(search.readPage(2));

    growth.run();

    results.addAll(search.readPage(10 * KEY_COUNT));
    assertThat(results)
        .as("results of the search")
        .map(MessageDetails::messageId)
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(messages.stream(), timers.stream())
                .map(SendResult::getMessageId)
                .toList());
  }

  private void splitQueues() {
    for (int queueCount = 3;
        queueCount <= MAX_QUEUE_COUNT && wrongResults.isEmpty();
        queueCount++) {
      operator.getGrowth().raiseQueueCount(TOPIC, queueCount);
      finishedLookups.drainPermits();
      finishedLookups.acquireUninterruptibly(2 * THREAD_COUNT);
    }
  }

  private void moveShardsRepeatedly() throws Exception {
    removeGroup(1);
    if (wrongResults.isEmpty()) {
      cluster.retireGroup(1);
      cluster.addGroups(1);
      operator.getGrowth().startRebalance();
      removeGroup(0);
    }
  }

  private void removeGroup(int groupId) {
    operator.getGrowth().setGroupStatus(groupId, GroupStatus.DRAINING_BY_RETENTION);
    Awaitility.await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> operator.describeCluster().getGroups().size() == 1);
  }

  private void assertLookupsSucceed(ThrowingRunnable growth) throws Throwable {
    AtomicBoolean isGrowing = new AtomicBoolean(true);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<? extends Future<?>> tasks =
          IntStream.range(0, THREAD_COUNT)
              .mapToObj(_ -> threads.submit(() -> repeatLookup(isGrowing)))
              .toList();
      try {
        finishedLookups.acquire(2 * THREAD_COUNT);
        growth.run();
      } finally {
        isGrowing.set(false);
      }
      for (Future<?> task : tasks) {
        task.get();
      }
    }
    assertThat(wrongResults).as("wrong results").isEmpty();
  }

  private void repeatLookup(AtomicBoolean isGrowing) {
    while (isGrowing.get()) {
      try {
        getById(ThreadLocalRandom.current().nextInt(KEY_COUNT));
      } finally {
        finishedLookups.release();
      }
    }
  }

  private void addWrongResult(String description) {
    wrongResults.merge(description, 1, Integer::sum);
  }
}
