import static io.pomelo.client.TransactionState.COMMITTED;
import static io.pomelo.client.TransactionState.ROLLED_BACK;
import static io.pomelo.client.TransactionState.UNKNOWN;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendOutcomeUnknownException;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.PomeloException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * One instance per sending thread. Arguments: servers, history file, seed, duration in seconds,
 * maximum delay between a thread's operations in milliseconds.
 */
final class RecordingProducer {
  private static final AtomicLong LAST_NUMBER = new AtomicLong();
  private static final Map<String, TransactionState> LEDGER = new ConcurrentHashMap<>();
  private static History history;
  private static AdminClient admin;
  private static long endTimeMs;
  private static long maxDelayNs;

  private final int senderId;
  private final TransactionProducer producer;
  private final Random random;

  private record NumberedMessage(long number, Message message) {}

  private RecordingProducer(int senderId, TransactionProducer producer, long seed) {
    this.senderId = senderId;
    this.producer = producer;
    random = new Random(seed * 1000 + senderId);
  }

  public static void main(String[] arguments) throws Exception {
    History.haltOnUncaughtException();
    history = new History(arguments[1]);
    endTimeMs = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[3]);
    maxDelayNs = 1_000_000 * Long.parseLong(arguments[4]);
    admin = NativeClients.createClient(arguments[0]).newAdminClient();
    // The short timeout produces refused and unknown outcomes; the long one retries through faults.
    List<TransactionProducer> producers =
        List.of(createProducer(arguments[0], 900), createProducer(arguments[0], 10_000));
    List<Thread> threads = new ArrayList<>();
    for (int senderId = 0; senderId < 20; senderId++) {
      RecordingProducer sender =
          new RecordingProducer(senderId, producers.get(senderId % 2), Long.parseLong(arguments[2]));
      threads.add(Thread.ofPlatform().start(sender::runWorkload));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    producers.forEach(TransactionProducer::flush);
    do {
      Thread.sleep(1000);
    } while (mayHaveOpenTransactions());
  }

  private static boolean mayHaveOpenTransactions() {
    try {
      return !admin.listTransactions().isEmpty();
    } catch (PomeloException e) {
      return true; // The last fault can outlast the load. recorder.py limits the wait.
    }
  }

  private static TransactionProducer createProducer(String servers, long timeoutMs) {
    return NativeClients.createClient(servers).newTransactionProducer(
        "checkout",
        check -> {
          history.recordEvent("check", check.transactionId());
          return resolveState(check.transactionId(), ROLLED_BACK);
        },
        ProducerOptions.DEFAULT.withSendTimeout(Duration.ofMillis(timeoutMs)));
  }

  /** The first state stored for a transaction is final, as in the documented ledger pattern. */
  private static TransactionState resolveState(String transactionId, TransactionState proposed) {
    return LEDGER.computeIfAbsent(transactionId, id -> {
      history.recordEvent("ledger", id, proposed);
      return proposed;
    });
  }

  private void runWorkload() {
    while (System.currentTimeMillis() < endTimeMs) {
      if (senderId < 2) {
        sendPipelined();
      } else if (senderId < 4) {
        sendTimers();
      } else if (senderId < 12) {
        sendSynchronously(createMessage("orders", selectHotKey(), 0, 0));
      } else {
        runTransaction();
      }
      LockSupport.parkNanos(random.nextLong(maxDelayNs));
    }
  }

  private String selectHotKey() {
    return "hot-" + random.nextInt(4);
  }

  private void sendPipelined() {
    for (int i = 0; i < 10; i++) {
      String key = "pipelined-" + senderId + "-" + (int) Math.pow(500, random.nextDouble());
      sendAsynchronously(createMessage("orders", key, 0, 0));
    }
  }

  /** One timer in ten may stay pending until the end of the run, which forces compaction. */
  private long selectDueTimeMs() {
    long nowMs = System.currentTimeMillis();
    long remainingMs = Math.max(1, endTimeMs - nowMs);
    return nowMs
        + random.nextLong(random.nextInt(10) == 0 ? remainingMs : Math.min(remainingMs, 8000));
  }

  private void sendTimers() {
    for (int i = 0; i < 2; i++) {
      long dueMs = selectDueTimeMs();
      NumberedMessage timer = createMessage("timers", "timer-" + random.nextInt(30), dueMs, 0);
      CompletableFuture<SendResult> result = sendAsynchronously(timer);
      if (random.nextInt(4) == 0) {
        long cancelAtMs = dueMs + random.nextLong(-400, 200);
        result.thenAccept(sent -> {
          scheduleCancellation(timer.number(), sent, cancelAtMs);
          scheduleCancellation(timer.number(), sent, cancelAtMs + 2000);
        });
      }
    }
  }

  private void scheduleCancellation(long number, SendResult sent, long cancelAtMs) {
    String handle = sent.getTimerHandle().orElseThrow();
    CompletableFuture.delayedExecutor(cancelAtMs - System.currentTimeMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> {
          history.recordEvent("cancel", number, "REQUESTED");
          producer.cancelTimerAsync(handle).whenComplete((result, error) ->
              history.recordEvent("cancel", number, error == null ? result : getErrorCode(error)));
        });
  }

  private void runTransaction() {
    long transactionNumber = LAST_NUMBER.incrementAndGet();
    String key = random.nextInt(30) == 0 ? selectHotKey() : "order-" + transactionNumber;
    List<NumberedMessage> messages = List.of(
        createMessage("orders", key, 0, transactionNumber),
        createMessage("payments", key, 0, transactionNumber),
        createMessage("timers", key, selectDueTimeMs(), transactionNumber),
        createMessage("invoices", key, 0, transactionNumber));
    Transaction transaction;
    try {
      transaction = producer.prepare(messages.stream().map(NumberedMessage::message).toList());
    } catch (PomeloException e) {
      messages.forEach(message -> recordResult(message, null, e));
      return;
    }
    for (int i = 0; i < messages.size(); i++) {
      recordResult(messages.get(i), transaction.getSendResults().get(i), null);
    }
    history.recordEvent("prepared", transactionNumber, transaction.getId());
    if (random.nextInt(10) == 0) {
      scheduleCancellation(messages.get(2).number(), transaction.getSendResults().get(2), 0);
    }
    if (random.nextBoolean()) {
      sendSynchronously(createMessage("orders", key, 0, 0));
    }
    // With transaction-order=commit, the first of these precedes the transaction's invoice.
    boolean surroundsDecision = random.nextInt(4) == 0;
    if (surroundsDecision) {
      sendSynchronously(createMessage("invoices", key, 0, 0));
    }
    decideTransaction(transaction);
    if (surroundsDecision) {
      sendSynchronously(createMessage("invoices", key, 0, 0));
    }
  }

  private void decideTransaction(Transaction transaction) {
    String id = transaction.getId();
    int percentile = random.nextInt(100);
    if (percentile < 10) {
      raceDecisions(transaction);
      return;
    }
    TransactionState state = resolveState(id, random.nextInt(4) == 0 ? ROLLED_BACK : COMMITTED);
    if (percentile < 20) {
      return; // Unreported: a transaction check must resolve it.
    }
    sendDecision(transaction, state);
    if (percentile < 40) {
      // Only after a confirmed decision is the opposite one certain to conflict.
      if (sendDecision(transaction, state).equals("OK")) {
        sendDecision(transaction, state == COMMITTED ? ROLLED_BACK : COMMITTED);
      }
    }
  }

  /** Sends opposite decisions from two clients, until one has a definite outcome. */
  private void raceDecisions(Transaction transaction) {
    String id = transaction.getId();
    boolean isDecided = resolveState(id, UNKNOWN) != UNKNOWN;
    while (!isDecided) {
      CompletableFuture<String> rollback =
          recordDecision(id, ROLLED_BACK, admin.rollbackTransactionAsync(id));
      List<String> outcomes = List.of(sendDecision(transaction, COMMITTED), rollback.join());
      isDecided = outcomes.stream().anyMatch(code -> code.matches("OK|TRANSACTION_.*"));
    }
  }

  private static String sendDecision(Transaction transaction, TransactionState state) {
    CompletableFuture<Void> response =
        state == COMMITTED ? transaction.commitAsync() : transaction.rollbackAsync();
    return recordDecision(transaction.getId(), state, response).join();
  }

  private static CompletableFuture<String> recordDecision(
      String id, TransactionState state, CompletableFuture<Void> response) {
    return response.handle((ignored, error) -> {
      String outcome = error == null ? "OK" : getErrorCode(error);
      history.recordEvent("decision", id, state, outcome);
      return outcome;
    });
  }

  private NumberedMessage createMessage(String topic, String key, long dueMs, long transactionNumber) {
    long number = LAST_NUMBER.incrementAndGet();
    byte[] body = new byte[random.nextInt(random.nextInt(3000) == 0 ? 1 << 20 : 1500)];
    random.nextBytes(body);
    String tag = random.nextInt(3) == 0 ? "red" : "blue";
    Message.Builder builder =
        Message.builder(topic).key(key).tag(tag).property("number", Long.toString(number)).body(body);
    if (dueMs > 0) {
      builder.deliverAt(Instant.ofEpochMilli(dueMs));
    }
    history.recordEvent(
        "send", number, topic, key, tag, History.computeChecksum(body), dueMs, transactionNumber, senderId);
    return new NumberedMessage(number, builder.build());
  }

  private CompletableFuture<SendResult> sendAsynchronously(NumberedMessage message) {
    return producer.sendAsync(message.message())
        .whenComplete((result, error) -> recordResult(message, result, error));
  }

  private void sendSynchronously(NumberedMessage message) {
    try {
      recordResult(message, producer.send(message.message()), null);
    } catch (PomeloException e) {
      recordResult(message, null, e);
    }
  }

  private static void recordResult(NumberedMessage message, SendResult result, Throwable error) {
    String outcome = switch (unwrapError(error)) {
      case null -> "acknowledged";
      case SendRefusedException _ -> "refused";
      case SendOutcomeUnknownException _ -> "unknown";
      default -> "unclassified";
    };
    history.recordEvent(
        "result", message.number(), outcome, error == null ? result.getMessageId() : getErrorCode(error));
  }

  private static Throwable unwrapError(Throwable error) {
    return error instanceof CompletionException ? error.getCause() : error;
  }

  private static String getErrorCode(Throwable error) {
    Throwable cause = unwrapError(error);
    return cause instanceof PomeloException e ? e.getErrorCode().name() : cause.getClass().getName();
  }
}
