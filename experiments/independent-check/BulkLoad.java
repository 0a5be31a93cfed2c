import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.SendOutcomeUnknownException;
import io.pomelo.client.SendRefusedException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends too many messages to record each, so it keeps their results in memory and records how many
 * had each combination. Arguments: servers, history file, topic, rate, duration in seconds.
 */
final class BulkLoad {
  private static final int PRODUCER_COUNT = 8;
  // A multiple of PRODUCER_COUNT, so that each key has one producer.
  private static final int KEY_COUNT = 4096;
  private static final int DRAIN_IDLE_S = 15;
  private static final byte DELIVERED = 1;
  private static final byte REORDERED = 2;

  private enum Outcome { NOT_SENT, INCOMPLETE, ACKNOWLEDGED, REFUSED, UNKNOWN, UNCLASSIFIED }

  private final String servers;
  private final String topic;
  private final int rate;
  private final int durationS;
  private final byte[] outcomes;
  private final byte[][] deliveriesByGroup;
  private final LongAdder acknowledgedCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();
  private final LongAdder deliveredCount = new LongAdder();

  private BulkLoad(String servers, String topic, int rate, int durationS) {
    this.servers = servers;
    this.topic = topic;
    this.rate = rate;
    this.durationS = durationS;
    outcomes = new byte[Math.multiplyExact(rate, durationS)];
    deliveriesByGroup = new byte[2][outcomes.length];
  }

  public static void main(String[] arguments) throws Exception {
    History.haltOnUncaughtException();
    BulkLoad load = new BulkLoad(
        arguments[0], arguments[2], Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
    load.runWorkload();
    load.recordCounts(new History(arguments[1]));
  }

  private PomeloClient createClient() {
    return NativeClients.createClient(servers);
  }

  private void runWorkload() throws InterruptedException {
    createClient().newAdminClient().createTopic(topic);
    for (int group = 0; group < deliveriesByGroup.length; group++) {
      byte[] deliveries = deliveriesByGroup[group];
      int[] highestNumbers = new int[KEY_COUNT];
      createClient().newConsumer(topic + "-" + group).topics(topic).ordered()
          .startBatch(messages -> handleMessages(messages, deliveries, highestNumbers));
    }
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < PRODUCER_COUNT; i++) {
      int firstNumber = i;
      threads.add(Thread.ofPlatform().start(() -> sendMessages(firstNumber)));
    }
    for (int idleS = 0; idleS < DRAIN_IDLE_S; ) {
      Thread.sleep(1000);
      long delivered = deliveredCount.sumThenReset();
      System.out.printf("%d acknowledged %d failed %d delivered %d%n", System.currentTimeMillis() / 1000,
          acknowledgedCount.sumThenReset(), failedCount.sumThenReset(), delivered);
      idleS = delivered > 0 || threads.stream().anyMatch(Thread::isAlive) ? 0 : idleS + 1;
    }
  }

  private static boolean isTimer(int number) {
    return number % 5 == 0;
  }

  private void sendMessages(int firstNumber) {
    // The short timeout turns overload into refusals.
    Producer producer =
        createClient().newProducer(ProducerOptions.DEFAULT.withSendTimeout(Duration.ofSeconds(2)));
    long startMs = System.currentTimeMillis();
    for (int number = firstNumber; number < outcomes.length; number += PRODUCER_COUNT) {
      long elapsedMs = System.currentTimeMillis() - startMs;
      if (elapsedMs > 1000L * durationS) {
        break;
      }
      LockSupport.parkNanos(1_000_000 * (1000L * number / rate - elapsedMs));
      sendMessage(producer, number);
    }
    producer.flush();
  }

  private void sendMessage(Producer producer, int number) {
    Message.Builder builder = Message.builder(topic).key("key-" + number % KEY_COUNT)
        .body(ByteBuffer.allocate(256).putInt(number).array());
    if (isTimer(number)) {
      builder.delay(Duration.ofMillis(1000 + number % 9001));
    }
    outcomes[number] = (byte) Outcome.INCOMPLETE.ordinal();
    producer.sendAsync(builder.build()).whenComplete((result, error) -> {
      Outcome outcome = switch (error) {
        case null -> Outcome.ACKNOWLEDGED;
        case SendRefusedException _ -> Outcome.REFUSED;
        case SendOutcomeUnknownException _ -> Outcome.UNKNOWN;
        default -> Outcome.UNCLASSIFIED;
      };
      outcomes[number] = (byte) outcome.ordinal();
      (error == null ? acknowledgedCount : failedCount).increment();
    });
  }

  private void handleMessages(List<ReceivedMessage> messages, byte[] deliveries, int[] highestNumbers) {
    synchronized (deliveries) {
      for (ReceivedMessage message : messages) {
        int number = ByteBuffer.wrap(message.getBody()).getInt();
        if (deliveries[number] == 0 && !isTimer(number)) {
          int key = number % KEY_COUNT;
          deliveries[number] = number < highestNumbers[key] ? REORDERED : 0;
          highestNumbers[key] = Math.max(highestNumbers[key], number);
        }
        deliveries[number] |= DELIVERED;
      }
    }
    deliveredCount.add(messages.size());
  }

  private void recordCounts(History history) {
    long[][][] counts = new long[Outcome.values().length][3][2];
    for (int number = 0; number < outcomes.length; number++) {
      byte first = deliveriesByGroup[0][number];
      byte second = deliveriesByGroup[1][number];
      counts[outcomes[number]][(first & DELIVERED) + (second & DELIVERED)][(first | second) / REORDERED]++;
    }
    counts[Outcome.NOT_SENT.ordinal()][0][0] = 0;
    for (Outcome outcome : Outcome.values()) {
      for (int groupCount = 0; groupCount < 3; groupCount++) {
        for (int reordered = 0; reordered < 2; reordered++) {
          long count = counts[outcome.ordinal()][groupCount][reordered];
          if (count > 0) {
            history.recordEvent(topic, outcome, groupCount, reordered == 1, count);
          }
        }
      }
    }
  }
}
