package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.MessageQuery;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.server.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.PullResult;
import org.apache.rocketmq.client.consumer.PullStatus;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.exception.MQClientException;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.SendCallback;
import org.apache.rocketmq.client.producer.SendResult;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.remoting.exception.RemotingException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Compares the results of a stock client's concurrent calls with the messages that arrive. */
@Isolated
@SuppressWarnings("deprecation") // The pull consumer is deprecated, but in use.
class SendHistoryTest extends Scenario {
  private static final int DEFAULT_SEND_TIMEOUT_MS = 3000;
  private static final int TIMER_DELAY_MS = 4000;
  private static final int CALLS_PER_PHASE = 20;
  private static final int FAILED_CALLS_PER_FAULT = 4;
  private static final int MAX_PAUSE_COUNT = 10;
  private static final List<String> ORDER_KEYS = List.of("order-1", "order-2", "order-3");

  private final Set<String> requiredBodies = ConcurrentHashMap.newKeySet();
  private final Set<String> recalledBodies = ConcurrentHashMap.newKeySet();
  private final Map<String, LocalTransactionState> decisionsByBody = new ConcurrentHashMap<>();
  private final AtomicInteger failedCallCount = new AtomicInteger();
  private volatile boolean isStopped;

  @FunctionalInterface
  private interface ClientCall {
    void invokeCall(int index) throws Exception;
  }

  @FunctionalInterface
  private interface FaultScript {
    void injectFaults(LocalCluster cluster, AtomicIntegerArray successCounts) throws Exception;
  }

  @Test
  void recallsOfOneReusedObjectCancelOnlyTheirOwnTimers() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message timer = createMessage("timer");
    timer.setDeliverTimeMs(System.currentTimeMillis() + 600_000);
    for (int index = 0; index < 40; index++) {
      String handle = producer.send(timer).getRecallHandle();
      if (index % 4 == 3) {
        producer.recallMessage(topic, handle);
      }
    }

    assertThat(countScheduledTimers()).isEqualTo(30);
  }

  @Test
  void everyRecallOfAnAsynchronousBurstSucceedsInARecreatedTopic() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    long dueTimeMs = System.currentTimeMillis() + 600_000;
    sendTimerBurst(producer, dueTimeMs);
    openNativeClient().newAdminClient().deleteTopic(topic);
    producer = createTopic(1);

    List<String> handles = sendTimerBurst(producer, dueTimeMs);
    for (String handle : handles.subList(10, handles.size())) {
      producer.recallMessage(topic, handle);
    }

    assertThat(countScheduledTimers()).isEqualTo(10);
  }

  @Test
  void resultsHoldWhileLeadersAreKilledAndPaused() throws Exception {
    runWorkload(
        (cluster, successCounts) -> {
          cluster.killNode(cluster.awaitLeader(0));
          awaitSuccesses(successCounts);
          // A pause fails only the calls that reach the leader before the client has left it.
          int targetCount = failedCallCount.get() + FAILED_CALLS_PER_FAULT;
          for (int round = 0;
              round < MAX_PAUSE_COUNT && failedCallCount.get() < targetCount;
              round++) {
            List<Long> pids = List.of(cluster.findPid(cluster.awaitLeader(1)).orElseThrow());
            sendSignal("-STOP", pids);
            try {
              BooleanSupplier hasResumed = createSuccessCondition(successCounts);
              awaitAssertion(
                  () ->
                      assertThat(failedCallCount.get() >= targetCount || hasResumed.getAsBoolean())
                          .as("enough calls have failed, or all workers have resumed")
                          .isTrue());
            } finally {
              sendSignal("-CONT", pids);
            }
          }
          assertThat(failedCallCount.get()).isGreaterThanOrEqualTo(targetCount);
        });
  }

  @Test
  void resultsHoldWhileAGroupLosesItsMajority() throws Exception {
    runWorkload(
        (cluster, _) -> {
          int leaderId = cluster.awaitLeader(1);
          cluster.killNodes(List.of(leaderId, leaderId == 3 ? 4 : 3));
          awaitFailedCalls();
          cluster.startNodes();
        });
  }

  private void awaitFailedCalls() {
    int targetCount = failedCallCount.get() + FAILED_CALLS_PER_FAULT;
    awaitAssertion(() -> assertThat(failedCallCount.get()).isGreaterThanOrEqualTo(targetCount));
  }

  /** Sends timers without a key and with equal bodies, and returns their recall handles. */
  private List<String> sendTimerBurst(DefaultMQProducer producer, long dueTimeMs) throws Exception {
    List<CompletableFuture<String>> handles = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      Message timer = createMessage("timer");
      timer.setDeliverTimeMs(dueTimeMs);
      CompletableFuture<String> handle = new CompletableFuture<>();
      handles.add(handle);
      producer.send(
          timer,
          new SendCallback() {
            @Override
            public void onSuccess(SendResult result) {
              handle.complete(result.getRecallHandle());
            }

            @Override
            public void onException(Throwable failure) {
              handle.completeExceptionally(failure);
            }
          });
    }
    return handles.stream().map(CompletableFuture::join).toList();
  }

  private void runWorkload(FaultScript faults) throws Exception {
    DefaultMQProducer producer = createTopic(1);
    producer.setSendMsgTimeout(DEFAULT_SEND_TIMEOUT_MS);
    TransactionMQProducer transactions = startTransactionProducer();
    List<ClientCall> calls = new ArrayList<>();
    for (String key : ORDER_KEYS) {
      calls.add(index -> sendOrderedMessage(producer, key, index));
      calls.add(index -> sendTimer(producer, "keyless timer " + key, "", index));
      calls.add(index -> sendTimer(producer, "timer " + key, "timer " + key, index));
      calls.add(index -> sendHalfMessage(transactions, "half " + key + " " + index));
    }
    AtomicIntegerArray successCounts = new AtomicIntegerArray(calls.size());
    var cluster = TestCluster.getCluster();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Void>> workers = new ArrayList<>();
      for (int index = 0; index < calls.size(); index++) {
        workers.add(threads.submit(createWorker(calls.get(index), successCounts, index)));
      }
      try {
        awaitSuccesses(successCounts);
        faults.injectFaults(cluster, successCounts);
        awaitSuccesses(successCounts);
      } finally {
        isStopped = true;
        cluster.startNodes();
      }
      for (Future<Void> worker : workers) {
        worker.get();
      }
    }

    assertDeliveries();
  }

  private void assertDeliveries() throws Exception {
    DefaultMQPullConsumer consumer = startPullConsumer("readers");
    awaitAssertion(() -> assertThat(countScheduledTimers()).isZero());
    Set<String> missingBodies = new HashSet<>(requiredBodies);
    awaitAssertion(
        () -> {
          readBodies(consumer).forEach(missingBodies::remove);
          assertThat(missingBodies).as("acknowledged or committed messages").isEmpty();
        });
    List<String> bodies = readBodies(consumer);
    assertThat(recalledBodies).isNotEmpty();
    assertThat(bodies.stream().filter(recalledBodies::contains)).as("recalled timers").isEmpty();
    assertThat(bodies.stream().filter(body -> body.startsWith("half ")))
        .as("delivered half messages")
        .isNotEmpty()
        .allMatch(body -> decisionsByBody.get(body) == LocalTransactionState.COMMIT_MESSAGE);
    for (String key : ORDER_KEYS) {
      // A failed send can be stored late; see remoting-delayed-send-stored-late.
      assertThat(
              bodies.stream()
                  .filter(body -> body.startsWith(key) && requiredBodies.contains(body))
                  .distinct()
                  .toList())
          .as("acknowledged sends of %s", key)
          .isSorted();
    }
  }

  private Callable<Void> createWorker(
      ClientCall call, AtomicIntegerArray successCounts, int workerIndex) {
    return () -> {
      for (int index = 0; !isStopped; index++) {
        try {
          call.invokeCall(index);
          successCounts.incrementAndGet(workerIndex);
        } catch (MQClientException | MQBrokerException | RemotingException e) {
          failedCallCount.incrementAndGet();
        }
      }
      return null;
    };
  }

  private static void awaitSuccesses(AtomicIntegerArray successCounts) {
    BooleanSupplier condition = createSuccessCondition(successCounts);
    awaitAssertion(
        () -> assertThat(condition.getAsBoolean()).as("successes %s", successCounts).isTrue());
  }

  /** The condition holds once each worker has had {@link #CALLS_PER_PHASE} further successes. */
  private static BooleanSupplier createSuccessCondition(AtomicIntegerArray successCounts) {
    List<Integer> targetCounts = new ArrayList<>();
    for (int index = 0; index < successCounts.length(); index++) {
      targetCounts.add(successCounts.get(index) + CALLS_PER_PHASE);
    }
    return () ->
        IntStream.range(0, successCounts.length())
            .allMatch(index -> successCounts.get(index) >= targetCounts.get(index));
  }

  private void sendOrderedMessage(DefaultMQProducer producer, String key, int index)
      throws Exception {
    String body = "%s %08d".formatted(key, index);
    producer.send(createMessage(body, SHARDING_KEY, key));
    requiredBodies.add(body);
  }

  /** Recalls the timer if {@code index} is even. An empty {@code key} sets no order key. */
  private void sendTimer(DefaultMQProducer producer, String prefix, String key, int index)
      throws Exception {
    String body = prefix + " " + index;
    Message timer = key.isEmpty() ? createMessage(body) : createMessage(body, SHARDING_KEY, key);
    timer.setDeliverTimeMs(System.currentTimeMillis() + TIMER_DELAY_MS);
    String handle = producer.send(timer).getRecallHandle();
    if (index % 2 == 0) {
      producer.recallMessage(topic, handle);
      recalledBodies.add(body);
    } else {
      requiredBodies.add(body);
    }
  }

  private void sendHalfMessage(TransactionMQProducer producer, String body) throws Exception {
    try {
      producer.sendMessageInTransaction(createMessage(body), body);
    } finally {
      decisionsByBody.putIfAbsent(body, LocalTransactionState.ROLLBACK_MESSAGE);
    }
  }

  private TransactionMQProducer startTransactionProducer() throws Exception {
    TransactionMQProducer producer = new TransactionMQProducer(group);
    producer.setTransactionListener(
        new TransactionListener() {
          @Override
          public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
            String body = getBody(message);
            if (body.hashCode() % 2 == 0) {
              return LocalTransactionState.ROLLBACK_MESSAGE;
            }
            decisionsByBody.put(body, LocalTransactionState.COMMIT_MESSAGE);
            requiredBodies.add(body);
            return LocalTransactionState.COMMIT_MESSAGE;
          }

          @Override
          public LocalTransactionState checkLocalTransaction(MessageExt message) {
            return decisionsByBody.getOrDefault(getBody(message), LocalTransactionState.UNKNOW);
          }
        });
    startProducer(producer).setSendMsgTimeout(DEFAULT_SEND_TIMEOUT_MS);
    return producer;
  }

  private List<String> readBodies(DefaultMQPullConsumer consumer) throws Exception {
    List<String> bodies = new ArrayList<>();
    for (MessageQueue queue : consumer.fetchSubscribeMessageQueues(topic)) {
      for (PullResult result = consumer.pull(queue, "*", 0, 1024);
          result.getPullStatus() == PullStatus.FOUND;
          result = consumer.pull(queue, "*", result.getNextBeginOffset(), 1024)) {
        bodies.addAll(getBodies(result.getMsgFoundList()));
      }
    }
    return bodies;
  }

  private int countScheduledTimers() {
    return openNativeClient()
        .newAdminClient()
        .getMessages()
        .findScheduledTimers(MessageQuery.ALL.withTopic(topic))
        .readPage(100)
        .size();
  }
}
