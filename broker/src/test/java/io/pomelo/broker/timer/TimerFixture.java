package io.pomelo.broker.timer;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.timer.CancelTimersRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** A broker with a single-queue topic, so that the order of its bodies is the order of firing. */
final class TimerFixture implements AutoCloseable {
  static final String TOPIC = "timeouts";

  final BrokerFixture node;
  final long startMs;
  final TestProducer producer;
  private final TopicMetadata topic;

  TimerFixture() {
    this(BrokerFixture.DEFAULT_OPTIONS);
  }

  TimerFixture(BrokerOptions options) {
    node = new BrokerFixture(options);
    startMs = node.clock.getWallTimeMs();
    topic = node.createTopic(TOPIC, 1);
    producer = node.newProducer("checkout");
  }

  TestMessage newPlainMessage(String body) {
    return TestMessage.of(topic, "order", body);
  }

  /** Returns a message that is due {@code delayMs} after {@link #startMs}. */
  TestMessage newDelayedMessage(String body, long delayMs) {
    return newPlainMessage(body).withDeliverAtMs(startMs + delayMs);
  }

  CancelTimersRequest.Timer sendDelayed(String body, long delayMs) {
    return new CancelTimersRequest.Timer(
        producer.send(newDelayedMessage(body, delayMs)), startMs + delayMs);
  }

  /** Sends one batch of timers, whose bodies are their delays. */
  List<CancelTimersRequest.Timer> sendDelayed(int count, IntToLongFunction delayByIndex) {
    TestMessage[] messages =
        IntStream.range(0, count)
            .mapToLong(delayByIndex)
            .mapToObj(delayMs -> newDelayedMessage("" + delayMs, delayMs))
            .toArray(TestMessage[]::new);
    long position = producer.send(messages);
    List<CancelTimersRequest.Timer> handles = new ArrayList<>();
    for (TestMessage message : messages) {
      handles.add(new CancelTimersRequest.Timer(position, message.deliverAtMs()));
      position += MessageRecord.HEADER_SIZE + message.key().length() + message.body().length();
    }
    return handles;
  }

  /** Jumps to shortly before {@code delayMs} after {@link #startMs}, and polls until then. */
  void advanceTo(long delayMs) {
    node.clock.advanceMs(startMs + delayMs - 500 - node.getWallTimeMs());
    for (int poll = 0; poll < 50; poll++) {
      node.advanceMs(10);
    }
  }

  List<String> readBodies() {
    return node.readBodies(TOPIC);
  }

  long countVisibleMessages() {
    return node.getBroker().getQueues().getIndexStore().getEndOffset(0);
  }

  @Override
  public void close() {
    node.close();
  }
}
