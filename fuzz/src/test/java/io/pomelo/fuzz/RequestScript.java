package io.pomelo.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Runs steps of the form {@code u8 code | u8 length | body} against a fresh node. A code is a frame
 * type or one of the events below.
 */
final class RequestScript implements AutoCloseable {
  static final int APPLY_COMMANDS = 200;
  static final int ADVANCE_SECOND = 201;
  static final int ADVANCE_WALL_CLOCK = 202;
  static final int PUBLISH_CHECKPOINT = 203;
  static final int RESTART = 204;
  static final int RECONNECT = 205;
  static final int EVICT_CACHE = 206;

  private static final int MAX_STEP_COUNT = 32;

  /** Leaves room for the costliest valid steps, which handle a topic of 100,000 queues. */
  private static final long MAX_STEP_ALLOCATION_BYTES = 128 << 20;

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  // The state that steps start from is the same in every run.
  final FuzzedNode node = new FuzzedNode();
  final TopicMetadata topic = node.createTopic("orders", 2);
  final TestProducer producer = node.broker.newProducer("checkout");
  final TestMember member = TestMember.joinGroup(node.broker, "stock", 1, topic);
  final TestMessage message =
      TestMessage.of(topic, "order-1", "body").withQueueId(0).withTag("paid");
  final TestMessage timer = message.withDeliverAtMs(node.broker.clock.getWallTimeMs() + 1500);
  final long timerPosition = producer.send(timer, message, message, message);
  final long transactionPosition = producer.prepare(timer, message);

  private final WellBehavedClient otherClient = new WellBehavedClient(node);

  void runSteps(ByteBuf steps) {
    for (int count = 0; count < MAX_STEP_COUNT && steps.isReadable(2); count++) {
      int code = steps.readUnsignedByte();
      int length = Math.min(steps.readUnsignedByte(), steps.readableBytes());
      long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
      runStep(code, Unpooled.copiedBuffer(steps.readSlice(length)));
      assertThat(THREADS.getCurrentThreadAllocatedBytes() - allocatedBytes)
          .as("bytes allocated by step %d", count)
          .isLessThan(MAX_STEP_ALLOCATION_BYTES);
    }
  }

  /** Checks the responses and the other client, and that replay restores the same state. */
  void assertNodeIsHealthy() {
    runStep(ADVANCE_SECOND, Unpooled.EMPTY_BUFFER);
    // The controller answers a change that no group has confirmed at its first poll after a second.
    node.applyCommands();
    node.assertRequestsAnswered();
    otherClient.assertUnaffected();
    List<Long> state = summarizeState();
    node.restartReplicas();
    assertThat(summarizeState()).as("state after replay").isEqualTo(state);
    node.broker.publishCheckpoint();
    node.restartReplicas();
    assertThat(summarizeState()).as("state in a checkpoint").isEqualTo(state);
  }

  private void runStep(int code, ByteBuf body) {
    switch (code) {
      case APPLY_COMMANDS -> node.applyCommands();
      case ADVANCE_SECOND -> {
        node.applyCommands();
        node.broker.clock.advanceMs(970);
        node.broker.advanceMs(30);
        otherClient.sendHeartbeat();
      }
      case ADVANCE_WALL_CLOCK ->
          node.broker.clock.stepWallTimeMs(Duration.ofDays(body.readableBytes()).toMillis());
      case PUBLISH_CHECKPOINT -> node.broker.publishCheckpoint();
      case RESTART -> {
        node.restartReplicas();
        otherClient.reopenStream();
      }
      case RECONNECT -> node.replaceConnection();
      case EVICT_CACHE -> node.broker.storage.evictCache();
      default ->
          Arrays.stream(FrameType.values())
              .filter(type -> type.getCode() == code && !otherClient.isNamedBy(type, body))
              .forEach(type -> node.dispatchRequest(type, body));
    }
  }

  private List<Long> summarizeState() {
    Broker broker = node.broker.getBroker();
    return List.of(
        broker.getMetadata().getVersion(),
        broker.getTimers().getPendingCount(),
        broker.getTransactions().getUsedBytes(),
        broker.getConsumers().getSubscriptionVersion(),
        broker.getConsumers().getLowestUnacknowledgedOffset(0),
        broker.getQueues().getIndexStore().getEndOffset(0));
  }

  @Override
  public void close() {
    node.close();
  }
}
