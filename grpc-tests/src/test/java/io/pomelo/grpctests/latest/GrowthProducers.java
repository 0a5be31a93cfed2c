package io.pomelo.grpctests.latest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.CancelResult;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.grpctests.StockClients;
import io.pomelo.grpctests.latest.GrowthHistory.Anomaly;
import io.pomelo.grpctests.latest.GrowthHistory.Expectation;
import io.pomelo.grpctests.latest.GrowthHistory.Send;
import io.pomelo.peers.rocketmq.RocketMqClients;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.apis.ClientServiceProvider;
import org.apache.rocketmq.client.apis.message.MessageBuilder;
import org.apache.rocketmq.client.apis.producer.Producer;
import org.apache.rocketmq.client.apis.producer.TransactionResolution;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.message.MessageExt;

/** Sends plain, transactional and delayed messages with the native, Remoting and gRPC clients. */
final class GrowthProducers implements AutoCloseable {
  /** The first two are co-located, and the last has one queue. */
  static final List<String> TOPICS = List.of("orders", "payments", "small");

  static final Duration DISTANT_DELAY = Duration.ofDays(360);

  private static final String SHARDING_KEY = "__SHARDINGKEY";
  private static final int KEY_COUNT = 12;
  private static final int THREAD_COUNT = 2;

  /** A call of a client whose result is the send's follow-up, such as its cancellation. */
  private interface Action {
    void run() throws Exception;
  }

  private interface Decision {
    void sendDecision(boolean isCommit) throws Exception;
  }

  private interface Protocol {
    /** Returns the cancellation of a timer, which throws unless the timer is cancelled. */
    Action sendMessage(Send send) throws Exception;

    Decision prepareTransaction(List<Send> sends) throws Exception;
  }

  private record PendingAction(String source, Send send, Action action) {}

  private final GrowthHistory history;
  private final PomeloClient client;
  private final TransactionProducer nativeProducer;
  private final TransactionMQProducer remotingProducer = new TransactionMQProducer("remoting");
  private final Producer grpcProducer;
  private final Map<String, Protocol> protocols;
  private final Map<String, Send> sendsByTransactionId = new ConcurrentHashMap<>();
  private final List<PendingAction> distantCancellations = new ArrayList<>();
  private final List<PendingAction> openTransactions = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> tasks = new CopyOnWriteArrayList<>();
  private volatile boolean isSending = true;

  GrowthProducers(ClientAddresses addresses, GrowthHistory history) throws Exception {
    this.history = history;
    client = PomeloClient.builder().servers(addresses.servers()).build();
    nativeProducer =
        client.newTransactionProducer(
            "native",
            check ->
                selectAnswer(
                    sendsByTransactionId.get(check.transactionId()),
                    TransactionState.COMMITTED,
                    TransactionState.ROLLED_BACK,
                    // The outcome of its prepare call was unknown.
                    sendsByTransactionId.containsKey(check.transactionId())
                            || System.currentTimeMillis() - check.preparedAtMs() < 15_000
                        ? TransactionState.UNKNOWN
                        : TransactionState.ROLLED_BACK));
    configureRemotingClient(remotingProducer, addresses);
    remotingProducer.setSendMsgTimeout(10_000);
    remotingProducer.setTransactionListener(new CheckListener());
    remotingProducer.start();
    grpcProducer =
        ClientServiceProvider.loadService()
            .newProducerBuilder()
            .setClientConfiguration(
                new StockClients(addresses.rocketMqAddresses()).configuration.build())
            .setTopics(TOPICS.toArray(String[]::new))
            .setTransactionChecker(
                message ->
                    selectAnswer(
                        history.getSend(StockClients.getBody(message)),
                        TransactionResolution.COMMIT,
                        TransactionResolution.ROLLBACK,
                        TransactionResolution.UNKNOWN))
            .build();
    protocols =
        Map.of(
            "native", new NativeProtocol(),
            "remoting", new RemotingProtocol(),
            "grpc", new GrpcProtocol());
  }

  /** Applies the settings that docs/developers/rocketmq.md recommends. */
  static void configureRemotingClient(ClientConfig client, ClientAddresses addresses) {
    client.setNamesrvAddr(addresses.rocketMqAddresses().replace(',', ';'));
    client.setInstanceName(UUID.randomUUID().toString());
    client.setPollNameServerInterval(1000);
    client.setHeartbeatBrokerInterval(1000);
  }

  /** Stores distant timers and open transactions, which {@link #stopSending} resolves by id. */
  void storePendingMessages() throws Exception {
    for (var entry : protocols.entrySet()) {
      for (int index = 0; index < KEY_COUNT; index++) {
        String topic = TOPICS.get(index % TOPICS.size());
        String key = entry.getKey() + "-pending-" + index;
        Send timer =
            history.addSend(topic, key, System.currentTimeMillis() + DISTANT_DELAY.toMillis());
        distantCancellations.add(
            new PendingAction(entry.getKey(), timer, entry.getValue().sendMessage(timer)));
        Send half = history.addSend(topic, key, 0);
        half.expectation = Expectation.UNDECIDED;
        Decision decision = entry.getValue().prepareTransaction(List.of(half));
        boolean isCommit = index % 4 != 0;
        openTransactions.add(
            new PendingAction(
                entry.getKey(), half, () -> decideTransaction(List.of(half), decision, isCommit)));
        Send held = history.addSend(topic, key, 0);
        entry.getValue().sendMessage(held);
        held.expectation = Expectation.REQUIRED;
      }
    }
  }

  /** Stores {@code count} messages of 2 KiB in {@code topic}; timers unless the due time is 0. */
  void storeBacklog(String topic, int count, long dueAtMs) {
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Send send = history.addSend(topic, "backlog-" + index % 500, dueAtMs);
      results.add(
          nativeProducer
              .sendAsync(buildMessage(send).body(send.getBody() + " ".repeat(2048)).build())
              .thenAccept(
                  result -> {
                    send.nativeId = result.getMessageId();
                    send.expectation = dueAtMs == 0 ? Expectation.REQUIRED : Expectation.OPTIONAL;
                  }));
      if (results.size() == 500 || index == count - 1) {
        results.forEach(CompletableFuture::join);
        results.clear();
      }
    }
  }

  void startSending(long seed) {
    for (String name : protocols.keySet()) {
      for (int index = 0; index < THREAD_COUNT; index++) {
        String keyPrefix = name + index + "-";
        Random random = new Random(seed * 31 + keyPrefix.hashCode());
        tasks.add(
            threads.submit(
                () -> {
                  while (isSending) {
                    sendNextMessage(name, keyPrefix + random.nextInt(KEY_COUNT), random);
                    sleepMs(20);
                  }
                }));
      }
    }
  }

  void stopSending() throws Exception {
    isSending = false;
    // A task adds its follow-ups before it ends.
    for (int index = 0; index < tasks.size(); index++) {
      tasks.get(index).get();
    }
    for (PendingAction pending : openTransactions) {
      runAction(pending.source() + " old decision", pending.send(), pending.action());
    }
    for (PendingAction pending : distantCancellations) {
      boolean isCancelled = false;
      for (int attempt = 0; attempt < 3 && !isCancelled; attempt++) {
        isCancelled =
            runAction(pending.source() + " old cancellation", pending.send(), pending.action());
      }
      if (isCancelled) {
        pending.send().expectation = Expectation.FORBIDDEN;
      } else {
        history.addAnomaly(Anomaly.WRONG_ANSWER, "old handle", pending.send().getBody());
      }
    }
  }

  @Override
  public void close() {
    isSending = false;
    threads.shutdownNow();
    remotingProducer.shutdown();
    RocketMqClients.closeWithTimeout(grpcProducer);
    client.close();
  }

  /** Paces the workload; no check depends on it. */
  static void sleepMs(long durationMs) {
    long endNanos = System.nanoTime() + durationMs * 1_000_000;
    while (System.nanoTime() < endNanos && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }

  private void sendNextMessage(String name, String key, Random random) {
    String topic = TOPICS.get(random.nextInt(TOPICS.size()));
    int kind = random.nextInt(100);
    boolean isNative = name.equals("native");
    if (kind < 15) {
      sendTransaction(name, topic, key, random);
    } else if (kind < 35) {
      sendTimer(name, topic, key, random);
    } else if (isNative) {
      sendPipelined(topic, kind < 45 ? "" : key);
    } else {
      // A stock producer repeats a failed send before it sends the key's next message.
      Send send = history.addSend(topic, key, 0);
      while (!sendMessage(name, send, () -> protocols.get(name).sendMessage(send)) && isSending) {
        sleepMs(200);
      }
    }
  }

  private void sendPipelined(String topic, String key) {
    for (int index = 0; index < 2; index++) {
      Send send = history.addSend(topic, key, 0);
      var _ =
          nativeProducer
              .sendAsync(buildMessage(send).build())
              .whenComplete(
                  (result, failure) -> {
                    if (failure == null) {
                      send.nativeId = result.getMessageId();
                      send.expectation = Expectation.REQUIRED;
                    } else {
                      recordFailure("native send", send, failure);
                    }
                  });
    }
  }

  private void sendTimer(String name, String topic, String key, Random random) {
    Send send =
        history.addSend(topic, key, System.currentTimeMillis() + 500 + random.nextInt(8000));
    List<Action> cancellation = new ArrayList<>();
    if (sendMessage(name, send, () -> cancellation.add(protocols.get(name).sendMessage(send)))
        && random.nextInt(3) == 0) {
      scheduleTask(
          (send.dueAtMs - System.currentTimeMillis()) * random.nextInt(90) / 100,
          () -> {
            send.expectation = Expectation.OPTIONAL;
            if (runAction(name + " cancellation", send, cancellation.getFirst())) {
              send.expectation = Expectation.FORBIDDEN;
            }
          });
    }
  }

  private void sendTransaction(String name, String topic, String key, Random random) {
    List<Send> sends = new ArrayList<>(List.of(history.addSend(topic, key, 0)));
    if (name.equals("native") && topic.equals("orders")) {
      sends.add(history.addSend("payments", key, 0));
      sends.add(history.addSend("payments", key, System.currentTimeMillis() + 6000));
    }
    sends.forEach(send -> send.expectation = Expectation.UNDECIDED);
    boolean isCommit = random.nextInt(4) != 0;
    boolean isReported = random.nextInt(20) != 0;
    long delayMs = random.nextInt(10) == 0 ? random.nextInt(2000) : 0;
    try {
      Decision decision = protocols.get(name).prepareTransaction(sends);
      scheduleTask(
          delayMs,
          () ->
              runAction(
                  name + " decision",
                  sends.getFirst(),
                  () -> decideTransaction(sends, isReported ? decision : _ -> {}, isCommit)));
    } catch (Exception e) {
      recordFailure(name + " prepare", sends.getFirst(), e);
      sends.forEach(send -> send.expectation = Expectation.FORBIDDEN);
    }
  }

  private static void decideTransaction(List<Send> sends, Decision decision, boolean isCommit)
      throws Exception {
    // A check reads the first message's state.
    sends
        .reversed()
        .forEach(
            send -> send.expectation = isCommit ? Expectation.REQUIRED : Expectation.FORBIDDEN);
    decision.sendDecision(isCommit);
  }

  private boolean sendMessage(String name, Send send, Action action) {
    try {
      action.run();
      send.expectation = Expectation.REQUIRED;
      return true;
    } catch (Exception e) {
      send.isRepeated = true;
      recordFailure(name + " send", send, e);
      return false;
    }
  }

  private boolean runAction(String source, Send send, Action action) {
    try {
      action.run();
      return true;
    } catch (Exception e) {
      recordFailure(source, send, e);
      return false;
    }
  }

  private void recordFailure(String source, Send send, Throwable failure) {
    if (failure instanceof SendRefusedException) {
      send.expectation = Expectation.FORBIDDEN;
    }
    long nowMs = System.currentTimeMillis();
    if (!source.endsWith("cancellation") || nowMs < send.dueAtMs) {
      history.addAnomaly(
          Anomaly.FAILED_REQUEST,
          source,
          "%s at %s: %s (%s)"
              .formatted(send.getBody(), history.formatTime(nowMs), failure, failure.getCause())
              .replace('\n', ' '));
    }
  }

  private void scheduleTask(long delayMs, Runnable task) {
    tasks.add(
        threads.submit(
            () -> {
              sleepMs(delayMs);
              task.run();
            }));
  }

  private static <T> T selectAnswer(Send send, T commit, T rollback, T unknown) {
    return switch (send == null ? Expectation.UNDECIDED : send.expectation) {
      case REQUIRED -> commit;
      case FORBIDDEN -> rollback;
      case UNDECIDED, OPTIONAL -> unknown;
    };
  }

  private static Message.Builder buildMessage(Send send) {
    Message.Builder message = Message.builder(send.topic).body(send.getBody());
    if (!send.key.isEmpty()) {
      message.key(send.key);
    }
    return send.dueAtMs == 0 ? message : message.deliverAt(Instant.ofEpochMilli(send.dueAtMs));
  }

  private final class NativeProtocol implements Protocol {
    @Override
    public Action sendMessage(Send send) {
      SendResult result = nativeProducer.send(buildMessage(send).build());
      send.nativeId = result.getMessageId();
      return () -> {
        if (nativeProducer.cancelTimer(result.getTimerHandle().orElseThrow())
            != CancelResult.CANCELLED) {
          send.expectation = Expectation.REQUIRED;
          throw new IllegalStateException("the timer has already fired");
        }
      };
    }

    @Override
    public Decision prepareTransaction(List<Send> sends) {
      Transaction transaction =
          nativeProducer.prepare(sends.stream().map(send -> buildMessage(send).build()).toList());
      for (int index = 0; index < sends.size(); index++) {
        sends.get(index).nativeId = transaction.getSendResults().get(index).getMessageId();
      }
      sendsByTransactionId.put(transaction.getId(), sends.getFirst());
      return isCommit -> (isCommit ? transaction.commitAsync() : transaction.rollbackAsync()).get();
    }
  }

  private final class RemotingProtocol implements Protocol {
    @Override
    public Action sendMessage(Send send) throws Exception {
      var result = remotingProducer.send(createMessage(send));
      send.stockId = result.getMsgId();
      return () -> remotingProducer.recallMessage(send.topic, result.getRecallHandle());
    }

    /** The client can decide only inside this call, so a check decides every transaction. */
    @Override
    public Decision prepareTransaction(List<Send> sends) throws Exception {
      Send send = sends.getFirst();
      send.stockId =
          remotingProducer.sendMessageInTransaction(createMessage(send), null).getMsgId();
      return _ -> {};
    }

    private static org.apache.rocketmq.common.message.Message createMessage(Send send) {
      var message =
          new org.apache.rocketmq.common.message.Message(
              send.topic, send.getBody().getBytes(UTF_8));
      message.putUserProperty(SHARDING_KEY, send.key);
      if (send.dueAtMs > 0) {
        message.setDeliverTimeMs(send.dueAtMs);
      }
      return message;
    }
  }

  private final class CheckListener implements TransactionListener {
    @Override
    public LocalTransactionState executeLocalTransaction(
        org.apache.rocketmq.common.message.Message message, Object argument) {
      return LocalTransactionState.UNKNOW;
    }

    @Override
    public LocalTransactionState checkLocalTransaction(MessageExt message) {
      return selectAnswer(
          history.getSend(new String(message.getBody(), UTF_8)),
          LocalTransactionState.COMMIT_MESSAGE,
          LocalTransactionState.ROLLBACK_MESSAGE,
          LocalTransactionState.UNKNOW);
    }
  }

  private final class GrpcProtocol implements Protocol {
    @Override
    public Action sendMessage(Send send) throws Exception {
      MessageBuilder message = buildGrpcMessage(send);
      var receipt =
          grpcProducer.send(
              (send.dueAtMs == 0 ? message : message.setDeliveryTimestamp(send.dueAtMs)).build());
      send.stockId = receipt.getMessageId().toString();
      return () -> grpcProducer.recallMessage(send.topic, receipt.getRecallHandle());
    }

    @Override
    public Decision prepareTransaction(List<Send> sends) throws Exception {
      Send send = sends.getFirst();
      var transaction = grpcProducer.beginTransaction();
      send.stockId =
          grpcProducer.send(buildGrpcMessage(send).build(), transaction).getMessageId().toString();
      return isCommit -> {
        if (isCommit) {
          transaction.commit();
        } else {
          transaction.rollback();
        }
      };
    }

    private static MessageBuilder buildGrpcMessage(Send send) {
      return ClientServiceProvider.loadService()
          .newMessageBuilder()
          .setTopic(send.topic)
          .addProperty(SHARDING_KEY, send.key)
          .setBody(send.getBody().getBytes(UTF_8));
    }
  }
}
