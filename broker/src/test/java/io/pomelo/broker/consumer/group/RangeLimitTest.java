package io.pomelo.broker.consumer.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A committed acknowledgement stays committed at the limit of a queue's ranges. */
class RangeLimitTest {
  private static final int LIMIT = QueueProgress.MAX_RANGE_COUNT;

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final TestMember member = TestMember.joinGroup(fixture, "stock", 1, orders);

  /** Every second offset from 100; they leave space for one more range. */
  private final List<OffsetRange> storedRanges =
      IntStream.range(0, LIMIT - 1).mapToObj(index -> createRange(100 + 2L * index)).toList();

  @BeforeEach
  void commitRanges() {
    TestProducer producer = fixture.newProducer("");
    for (int index = 0; index < 100 + 2 * LIMIT; index++) {
      producer.send(TestMessage.of(orders, "a", "body"));
    }
    member.commitProgress(0, 0, storedRanges.toArray(OffsetRange[]::new));
  }

  @Test
  void commitAddsOnlyThePrefixThatFits() {
    member.commitProgress(0, 5, createRange(10), createRange(20), createRange(30), createRange(99));

    assertThat(getProgress().watermark()).isEqualTo(5);
    assertThat(getProgress().ranges())
        .hasSize(LIMIT)
        .startsWith(createRange(10))
        .containsAll(storedRanges);
  }

  @Test
  void commitUsesTheSpaceThatItsLaterRangesRelease() {
    member.commitProgress(0, 0, createRange(10), createRange(20), createRange(101));

    assertThat(getProgress().ranges())
        .startsWith(createRange(10), createRange(20), new OffsetRange(100, 103))
        .endsWith(storedRanges.getLast());
  }

  @Test
  void acknowledgementThatWouldEvictARangeIsRefused() {
    ChangeProgressRequest change =
        new ChangeProgressRequest(
            new SubscriptionId("stock", orders.topicId()),
            false,
            ChangeProgressRequest.Action.ACKNOWLEDGE,
            List.of(new QueueOffset(0, 10), new QueueOffset(0, 20)));

    assertThat(
            fixture
                .executeRequest(member.connection, FrameType.CHANGE_PROGRESS, change)
                .errorCode())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(getProgress().ranges()).isEqualTo(storedRanges);
  }

  private QueueProgress getProgress() {
    return Objects.requireNonNull(
        fixture.getBroker().getConsumers().getState().findProgress("stock", 0));
  }

  private static OffsetRange createRange(long offset) {
    return new OffsetRange(offset, offset + 1);
  }
}
