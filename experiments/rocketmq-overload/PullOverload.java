import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.common.message.MessageExt;

/**
 * Native producers beside four groups of stock RocketMQ consumers; see journal/rocketmq-overload.md.
 * Arguments: base port on loopback, queue count, offered rate, seconds, and the milliseconds that the
 * last group spends on each batch. A slow group's lateness is not measured.
 */
final class PullOverload {
  private static final int PRODUCER_COUNT = 2;
  private static final int GROUP_COUNT = 4;
  private static final Duration TIMER_DELAY = Duration.ofSeconds(8);

  private static final LongAdder acknowledgedCount = new LongAdder();
  private static final LongAdder deliveredCount = new LongAdder();
  private static final LongAccumulator maxLatenessMs = new LongAccumulator(Math::max, 0);

  public static void main(String[] arguments) throws Exception {
    int basePort = Integer.parseInt(arguments[0]);
    createClient(basePort).newAdminClient().createTopic("bulk", Integer.parseInt(arguments[1]));
    for (int group = 1; group <= GROUP_COUNT; group++) {
      startConsumer(basePort, "bulk-" + group, group == GROUP_COUNT ? Integer.parseInt(arguments[4]) : 0);
    }
    Thread.sleep(3000);
    for (int i = 0; i < PRODUCER_COUNT; i++) {
      Producer producer = createClient(basePort).newProducer();
      Thread.ofPlatform().start(() -> sendMessages(producer, Integer.parseInt(arguments[2]) / PRODUCER_COUNT));
    }
    for (int second = 3; second <= Integer.parseInt(arguments[3]); second += 3) {
      Thread.sleep(3000);
      System.out.printf("%d s: acknowledged %d/s, delivered %d/s, timers at most %d ms late%n", second,
          acknowledgedCount.sumThenReset() / 3, deliveredCount.sumThenReset() / 3, maxLatenessMs.getThenReset());
    }
    Runtime.getRuntime().halt(0);
  }

  private static PomeloClient createClient(int basePort) {
    return PomeloClient.builder().servers("127.0.0.1:" + basePort).build();
  }

  private static void startConsumer(int basePort, String group, int handlerMs) throws Exception {
    DefaultMQPushConsumer consumer = new DefaultMQPushConsumer(group);
    consumer.setNamesrvAddr("127.0.0.1:" + (basePort + 2));
    consumer.setInstanceName(group);
    consumer.setPollNameServerInterval(1000);
    consumer.setHeartbeatBrokerInterval(1000);
    consumer.setConsumeMessageBatchMaxSize(32);
    consumer.setConsumeThreadMin(4);
    consumer.subscribe("bulk", "*");
    consumer.registerMessageListener((MessageListenerConcurrently) (messages, context) -> {
      for (MessageExt message : messages) {
        long dueMs = ByteBuffer.wrap(message.getBody()).getLong();
        if (dueMs > 0 && handlerMs == 0) {
          maxLatenessMs.accumulate(System.currentTimeMillis() - dueMs);
        }
      }
      deliveredCount.add(messages.size());
      LockSupport.parkNanos(1_000_000L * handlerMs);
      return ConsumeConcurrentlyStatus.CONSUME_SUCCESS;
    });
    consumer.start();
  }

  private static void sendMessages(Producer producer, int rate) {
    long startMs = System.currentTimeMillis();
    for (long number = 0; ; number++) {
      long nowMs = System.currentTimeMillis();
      LockSupport.parkNanos(1_000_000 * (startMs + 1000 * number / rate - nowMs));
      ByteBuffer body = ByteBuffer.allocate(256);
      Message.Builder builder = Message.builder("bulk").key("key-" + number % 4099);
      if (number % 20 == 0) {
        builder.delay(TIMER_DELAY);
        body.putLong(nowMs + TIMER_DELAY.toMillis());
      }
      producer.sendAsync(builder.body(body.array()).build()).thenRun(acknowledgedCount::increment);
    }
  }
}
