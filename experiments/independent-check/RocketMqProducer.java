import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.rocketmq.acl.common.AclClientRPCHook;
import org.apache.rocketmq.acl.common.SessionCredentials;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.exception.MQClientException;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.SendResult;
import org.apache.rocketmq.client.producer.SendStatus;
import org.apache.rocketmq.client.producer.TransactionListener;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageClientIDSetter;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.remoting.RPCHook;
import org.apache.rocketmq.remoting.exception.RemotingException;

/**
 * The stock client's sends, with the arguments of {@link RecordingProducer}. A "repeating" sender
 * follows the documented rule for order. A "single" one makes one attempt, so that a refusal is final
 * and a second copy is a violation. The process keeps answering transaction checks until it is killed.
 */
final class RocketMqProducer {
  static final String KEY_PROPERTY = "__SHARDINGKEY";
  private static final Set<Integer> REFUSAL_CODES = Set.of(13, 14, 17, 7401);
  // Above the numbers of RecordingProducer.
  private static final AtomicLong LAST_NUMBER = new AtomicLong(1_000_000_000);
  private static final Map<String, String> LEDGER = new ConcurrentHashMap<>();
  private static final DefaultMQProducer RETRYING_PRODUCER = new DefaultMQProducer("retrying", createSigner());
  private static final TransactionMQProducer SINGLE_PRODUCER = new TransactionMQProducer("single", createSigner());
  private static History history;

  private final int senderId;
  private final Random random;

  private RocketMqProducer(int senderId, long seed) {
    this.senderId = senderId;
    random = new Random(seed * 1000 + 100 + senderId);
  }

  static void applyDocumentedSettings(ClientConfig client, String nameServers) {
    client.setNamesrvAddr(nameServers);
    client.setPollNameServerInterval(1000);
    client.setHeartbeatBrokerInterval(3000);
    client.setUseTLS(createSigner() != null);
  }

  /** Returns null for a cluster without security. */
  static RPCHook createSigner() {
    String name = System.getenv("ACCESS_KEY");
    return name == null ? null : new AclClientRPCHook(new SessionCredentials(name, System.getenv("SECRET_KEY")));
  }

  public static void main(String[] arguments) throws Exception {
    History.haltOnUncaughtException();
    history = new History(arguments[1]);
    long endTimeMs = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[3]);
    long maxDelayNs = 1_000_000 * Long.parseLong(arguments[4]);
    SINGLE_PRODUCER.setRetryTimesWhenSendFailed(0);
    SINGLE_PRODUCER.setTransactionListener(new LedgerListener());
    for (DefaultMQProducer producer : new DefaultMQProducer[] {RETRYING_PRODUCER, SINGLE_PRODUCER}) {
      applyDocumentedSettings(producer, arguments[0]);
      producer.start();
    }
    for (int senderId = 0; senderId < 12; senderId++) {
      RocketMqProducer sender = new RocketMqProducer(senderId, Long.parseLong(arguments[2]));
      Thread.ofPlatform().start(() -> {
        while (System.currentTimeMillis() < endTimeMs) {
          sender.runOperation();
          LockSupport.parkNanos(sender.random.nextLong(maxDelayNs));
        }
      });
    }
    Thread.currentThread().join();
  }

  private void runOperation() {
    long number = LAST_NUMBER.incrementAndGet();
    if (senderId < 4) {
      // Native producers send to the hot keys too.
      sendUntilAcknowledged(random.nextBoolean() ? "hot-" + random.nextInt(4) : "stock-" + senderId, "orders");
    } else if (senderId < 6) {
      sendOnce(createMessage(number, "orders", "single-" + number, 0, 0, "single"));
    } else if (senderId < 8) {
      sendTimer(number);
    } else {
      runTransaction(number);
    }
  }

  private void sendUntilAcknowledged(String key, String topic) {
    Message message = createMessage(LAST_NUMBER.incrementAndGet(), topic, key, 0, 0, "repeating");
    while (true) {
      try {
        recordResult(message, RETRYING_PRODUCER.send(message));
        return;
      } catch (MQClientException | MQBrokerException | RemotingException | InterruptedException e) {
        history.recordEvent("resend", message.getProperty("number"));
        LockSupport.parkNanos(50_000_000);
      }
    }
  }

  /** Returns null if the send failed. */
  private static SendResult sendOnce(Message message) {
    try {
      SendResult result = SINGLE_PRODUCER.send(message);
      recordResult(message, result);
      return result;
    } catch (MQClientException | MQBrokerException | RemotingException | InterruptedException e) {
      recordFailure(message, e);
      return null;
    }
  }

  private void sendTimer(long number) {
    // A due time that has passed on the client's clock may still be ahead of the group's clocks.
    long dueMs = System.currentTimeMillis() + (random.nextInt(20) == 0 ? 0 : random.nextInt(8000));
    SendResult result =
        sendOnce(createMessage(number, "timers", "timer-" + random.nextInt(30), dueMs, 0, "single"));
    if (result != null && random.nextInt(4) == 0) {
      long recallAtMs = dueMs + random.nextLong(-400, 200);
      Thread.startVirtualThread(() -> recallTimer(number, result.getRecallHandle(), recallAtMs));
    }
  }

  private static void recallTimer(long number, String handle, long recallAtMs) {
    LockSupport.parkUntil(recallAtMs);
    history.recordEvent("cancel", number, "REQUESTED");
    try {
      SINGLE_PRODUCER.recallMessage("timers", handle);
      history.recordEvent("cancel", number, "CANCELLED");
    } catch (MQClientException | MQBrokerException | RemotingException | InterruptedException e) {
      history.recordEvent("cancel", number, describeError(e));
    }
  }

  private void runTransaction(long number) {
    String key = "order-" + number;
    Message message = createMessage(number, "payments", key, 0, number, "single");
    try {
      SINGLE_PRODUCER.sendMessageInTransaction(message, random);
    } catch (MQClientException e) {
      recordFailure(message, e);
      return;
    }
    if (random.nextBoolean()) {
      sendUntilAcknowledged(key, "payments");
    }
  }

  private static final class LedgerListener implements TransactionListener {
    @Override
    public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
      Random random = (Random) argument;
      String number = message.getProperty("number");
      history.recordEvent("result", number, "acknowledged", MessageClientIDSetter.getUniqID(message));
      history.recordEvent("prepared", number, number);
      LocalTransactionState state = resolveState(number, random.nextInt(4) == 0 ? "ROLLED_BACK" : "COMMITTED");
      return random.nextInt(10) == 0 ? LocalTransactionState.UNKNOW : state;
    }

    @Override
    public LocalTransactionState checkLocalTransaction(MessageExt message) {
      return resolveState(message.getProperty("number"), "ROLLED_BACK");
    }

    private static LocalTransactionState resolveState(String number, String proposed) {
      String state = LEDGER.computeIfAbsent(number, id -> {
        history.recordEvent("ledger", id, proposed);
        return proposed;
      });
      return state.equals("COMMITTED") ? LocalTransactionState.COMMIT_MESSAGE : LocalTransactionState.ROLLBACK_MESSAGE;
    }
  }

  private Message createMessage(
      long number, String topic, String key, long dueMs, long transactionNumber, String senderKind) {
    // The client compresses bodies of 4 KiB or more.
    byte[] body = new byte[1 + random.nextInt(random.nextInt(100) == 0 ? 20_000 : 1500)];
    random.nextBytes(body);
    Message message = new Message(topic, random.nextInt(3) == 0 ? "red" : "blue", body);
    message.putUserProperty(KEY_PROPERTY, key);
    message.putUserProperty("number", Long.toString(number));
    if (dueMs > 0) {
      message.setDeliverTimeMs(dueMs);
    }
    history.recordEvent("send", number, topic, key, message.getTags(), History.computeChecksum(body), dueMs,
        transactionNumber, senderKind + senderId);
    return message;
  }

  private static void recordResult(Message message, SendResult result) {
    String outcome = result.getSendStatus() == SendStatus.SEND_OK ? "acknowledged" : "unclassified";
    history.recordEvent("result", message.getProperty("number"), outcome, result.getMsgId());
  }

  private static void recordFailure(Message message, Throwable error) {
    boolean isRefused =
        getRootCause(error) instanceof MQBrokerException e && REFUSAL_CODES.contains(e.getResponseCode());
    history.recordEvent("result", message.getProperty("number"), isRefused ? "refused" : "unknown", describeError(error));
  }

  private static String describeError(Throwable error) {
    Throwable cause = getRootCause(error);
    return cause instanceof MQBrokerException e ? "code_" + e.getResponseCode() : cause.getClass().getSimpleName();
  }

  private static Throwable getRootCause(Throwable error) {
    return error.getCause() == null ? error : getRootCause(error.getCause());
  }
}
