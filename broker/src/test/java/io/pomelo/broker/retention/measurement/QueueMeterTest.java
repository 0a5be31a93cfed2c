package io.pomelo.broker.retention.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.retention.MeterRun;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class QueueMeterTest {
  private static final int RECORD_BYTES = MessageRecord.HEADER_SIZE + 1;

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TestProducer producer = fixture.newProducer("");
  private final TopicMetadata orders = fixture.createTopic("orders", 30_000);
  private final QueueMeter meter = new QueueMeter(fixture.getBroker().getQueues());

  @Test
  void queueAmongManyTakesLittleHeapAndIsMeasuredExactly() throws Exception {
    int messageCount = 50_000;
    TestMessage message = TestMessage.of(orders, "k", "").withQueueId(0);
    for (int endOffset = 5000; endOffset <= messageCount; endOffset += 5000) {
      producer.send(IntStream.range(0, 5000).mapToObj(_ -> message).toArray(TestMessage[]::new));
      assertThat(measureBytesFrom(0)).isEqualTo((long) endOffset * RECORD_BYTES);
    }

    for (int offset = 0; offset < messageCount; offset += 1 + offset / 3) {
      assertThat(measureBytesFrom(offset)).isEqualTo((long) (messageCount - offset) * RECORD_BYTES);
      assertThat(estimateMarkBytes()).as("heap of one queue").isLessThanOrEqualTo(128);
    }
  }

  @Test
  void queueThatIsDeletedDuringItsMeasurementHasNoSize() {
    TestMessage message = TestMessage.of(orders, "k", "").withQueueId(0);
    producer.send(IntStream.range(0, 100).mapToObj(_ -> message).toArray(TestMessage[]::new));
    MeterRun run = new MeterRun(meter, 50);

    fixture.deleteTopic("orders");

    assertThat(run.awaitBytes(fixture)).isZero();
  }

  private long measureBytesFrom(long offset) {
    return new MeterRun(meter, offset).awaitBytes(fixture);
  }

  private long estimateMarkBytes() throws ReflectiveOperationException {
    Field field = QueueMeter.class.getDeclaredField("measuredQueues");
    field.setAccessible(true);
    return estimateHeapBytes(((Map<?, ?>) field.get(meter)).values());
  }

  /** Returns a lower bound for a tree of byte arrays, collections and records. */
  private static long estimateHeapBytes(Object value) throws ReflectiveOperationException {
    long byteCount = Long.BYTES;
    switch (value) {
      case byte[] array -> byteCount += array.length;
      case Collection<?> elements -> {
        for (Object element : elements) {
          byteCount += estimateHeapBytes(element);
        }
      }
      case Record _ -> {
        for (Field field : value.getClass().getDeclaredFields()) {
          field.setAccessible(true);
          byteCount += estimateHeapBytes(field.get(value));
        }
      }
      default -> assertThat(value).isInstanceOf(Long.class);
    }
    return byteCount;
  }
}
