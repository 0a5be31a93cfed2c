package io.pomelo.broker.timer;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.timer.CancelTimersRequest;
import java.util.List;

/** A broker with a single-queue topic, so that the order of its bodies is the order of firing. */
final class TimerFixture implements AutoCloseable {
  static final String TOPIC = "timeouts";

  final BrokerFixture node = new BrokerFixture();
  final long startMs = node.clock.getWallTimeMs();
  private final TopicMetadata topic = node.createTopic(TOPIC, 1);
  final TestProducer producer = node.newProducer("checkout");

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
