import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.rocketmq.client.apis.ClientConfiguration;
import org.apache.rocketmq.client.apis.ClientConfigurationBuilder;
import org.apache.rocketmq.client.apis.ClientException;
import org.apache.rocketmq.client.apis.ClientServiceProvider;
import org.apache.rocketmq.client.apis.StaticSessionCredentialsProvider;
import org.apache.rocketmq.client.apis.message.Message;
import org.apache.rocketmq.client.apis.message.MessageBuilder;
import org.apache.rocketmq.client.apis.producer.Producer;
import org.apache.rocketmq.client.apis.producer.SendReceipt;
import org.apache.rocketmq.client.apis.producer.Transaction;
import org.apache.rocketmq.client.apis.producer.TransactionResolution;

/** The stock gRPC client's sends, with the arguments and the kinds of senders of {@link RocketMqProducer}. */
final class GrpcProducer {
  static final ClientServiceProvider PROVIDER = ClientServiceProvider.loadService();
  private static final Pattern RESPONSE_CODE = Pattern.compile("response-code=(\\d+)");
  // Above the numbers of RocketMqProducer.
  private static final AtomicLong LAST_NUMBER = new AtomicLong(2_000_000_000);
  private static final Map<String, String> LEDGER = new ConcurrentHashMap<>();
  private static History history;
  private static Producer retryingProducer;
  private static Producer singleProducer;

  private final int senderId;
  private final Random random;

  private GrpcProducer(int senderId, long seed) {
    this.senderId = senderId;
    random = new Random(seed * 1000 + 200 + senderId);
  }

  static ClientConfiguration createConfiguration(String endpoints) {
    String name = System.getenv("ACCESS_KEY");
    ClientConfigurationBuilder builder = ClientConfiguration.newBuilder().setEndpoints(endpoints).enableSsl(name != null);
    if (name != null) {
      builder.setCredentialProvider(new StaticSessionCredentialsProvider(name, System.getenv("SECRET_KEY")));
    }
    return builder.build();
  }

  public static void main(String[] arguments) throws Exception {
    History.haltOnUncaughtException();
    history = new History(arguments[1]);
    long endTimeMs = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[3]);
    long maxDelayNs = 1_000_000 * Long.parseLong(arguments[4]);
    retryingProducer = startProducer(arguments[0], 3);
    singleProducer = startProducer(arguments[0], 1);
    for (int senderId = 0; senderId < 7; senderId++) {
      GrpcProducer sender = new GrpcProducer(senderId, Long.parseLong(arguments[2]));
      Thread.ofPlatform().start(() -> {
        while (System.currentTimeMillis() < endTimeMs) {
          sender.runOperation();
          LockSupport.parkNanos(sender.random.nextLong(maxDelayNs));
        }
      });
    }
    Thread.currentThread().join();
  }

  private static Producer startProducer(String endpoints, int maxAttempts) throws ClientException {
    return PROVIDER.newProducerBuilder()
        .setClientConfiguration(createConfiguration(endpoints))
        .setTopics("orders", "payments", "timers")
        .setMaxAttempts(maxAttempts)
        .setTransactionChecker(message -> resolveState(message.getProperties().get("number"), "ROLLED_BACK").equals("COMMITTED")
            ? TransactionResolution.COMMIT
            : TransactionResolution.ROLLBACK)
        .build();
  }

  private static String resolveState(String number, String proposed) {
    return LEDGER.computeIfAbsent(number, id -> {
      history.recordEvent("ledger", id, proposed);
      return proposed;
    });
  }

  private void runOperation() {
    long number = LAST_NUMBER.incrementAndGet();
    if (senderId < 3) {
      sendUntilAcknowledged("orders", random.nextBoolean() ? "hot-" + random.nextInt(4) : "grpc-" + senderId);
    } else if (senderId == 3) {
      sendOnce(createMessage(number, "orders", "single-" + number, 0, 0, "single"), null);
    } else if (senderId == 4) {
      sendTimer(number);
    } else {
      runTransaction(number);
    }
  }

  private void sendUntilAcknowledged(String topic, String key) {
    long number = LAST_NUMBER.incrementAndGet();
    Message message = createMessage(number, topic, key, 0, 0, "repeating");
    while (true) {
      try {
        history.recordEvent("result", number, "acknowledged", retryingProducer.send(message).getMessageId());
        return;
      } catch (ClientException | RuntimeException e) {
        history.recordEvent("resend", number);
        LockSupport.parkNanos(50_000_000);
      }
    }
  }

  /** Returns null if the send failed. */
  private static SendReceipt sendOnce(Message message, Transaction transaction) {
    String number = message.getProperties().get("number");
    try {
      SendReceipt receipt = transaction == null ? singleProducer.send(message) : singleProducer.send(message, transaction);
      history.recordEvent("result", number, "acknowledged", receipt.getMessageId());
      return receipt;
    } catch (ClientException | RuntimeException e) {
      String error = describeError(e);
      history.recordEvent("result", number, error.matches("code_(?!50400|50001).*") ? "refused" : "unknown", error);
      return null;
    }
  }

  private void sendTimer(long number) {
    long dueMs = System.currentTimeMillis() + (random.nextInt(20) == 0 ? 0 : random.nextInt(8000));
    SendReceipt receipt = sendOnce(createMessage(number, "timers", "timer-" + random.nextInt(30), dueMs, 0, "single"), null);
    if (receipt != null && random.nextInt(4) == 0) {
      long recallAtMs = dueMs + random.nextLong(-400, 200);
      Thread.startVirtualThread(() -> recallTimer(number, receipt.getRecallHandle(), recallAtMs));
    }
  }

  private static void recallTimer(long number, String handle, long recallAtMs) {
    LockSupport.parkUntil(recallAtMs);
    history.recordEvent("cancel", number, "REQUESTED");
    try {
      singleProducer.recallMessage("timers", handle);
      history.recordEvent("cancel", number, "CANCELLED");
    } catch (ClientException | RuntimeException e) {
      history.recordEvent("cancel", number, describeError(e));
    }
  }

  private void runTransaction(long number) {
    String key = "order-" + number;
    Transaction transaction;
    try {
      transaction = singleProducer.beginTransaction();
    } catch (ClientException e) {
      throw new IllegalStateException("beginTransaction sends no request, and must not fail", e);
    }
    if (sendOnce(createMessage(number, "payments", key, 0, number, "single"), transaction) == null) {
      return;
    }
    history.recordEvent("prepared", number, number);
    if (random.nextBoolean()) {
      sendUntilAcknowledged("payments", key);
    }
    String state = resolveState(Long.toString(number), random.nextInt(4) == 0 ? "ROLLED_BACK" : "COMMITTED");
    if (random.nextInt(10) > 0) {
      history.recordEvent("decision", number, state, sendDecision(transaction, state));
    }
  }

  private static String sendDecision(Transaction transaction, String state) {
    try {
      if (state.equals("COMMITTED")) {
        transaction.commit();
      } else {
        transaction.rollback();
      }
      return "OK";
    } catch (ClientException | RuntimeException e) {
      return describeError(e).replace("code_40000", "TRANSACTION_CONFLICT");
    }
  }

  private Message createMessage(
      long number, String topic, String key, long dueMs, long transactionNumber, String senderKind) {
    byte[] body = new byte[1 + random.nextInt(1500)];
    random.nextBytes(body);
    String tag = random.nextInt(3) == 0 ? "red" : "blue";
    MessageBuilder builder =
        PROVIDER.newMessageBuilder().setTopic(topic).setTag(tag).setBody(body).addProperty("number", Long.toString(number));
    if (dueMs > 0) {
      builder.setDeliveryTimestamp(dueMs);
    }
    if (dueMs > 0 || transactionNumber > 0) {
      builder.addProperty(RocketMqProducer.KEY_PROPERTY, key);
    } else {
      builder.setMessageGroup(key);
    }
    history.recordEvent("send", number, topic, key, tag, History.computeChecksum(body), dueMs, transactionNumber,
        senderKind + "_grpc" + senderId);
    return builder.build();
  }

  private static String describeError(Exception error) {
    Matcher matcher = RESPONSE_CODE.matcher(String.valueOf(error.getMessage()));
    return matcher.find() ? "code_" + matcher.group(1) : error.getClass().getSimpleName();
  }
}
