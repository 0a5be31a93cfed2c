package io.pomelo.broker.retention.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.broker.Broker;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.compaction.CompactedStore;
import io.pomelo.storage.compaction.PositionRange;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LiveRecordsTest {
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);

  @AutoClose
  private final BrokerFixture fixture = new BrokerFixture(new BrokerOptions(8L << 20, 1L << 40));

  private final TopicMetadata orders = fixture.createTopic("orders", 3);
  private final TestProducer producer = fixture.newProducer("checkout");
  private final Set<Long> positions = new HashSet<>();

  static IntStream listStepCounts() {
    return IntStream.range(0, 12);
  }

  /**
   * At each step, some references move from a transaction to a timer, to a fine bucket or to an
   * index.
   */
  @ParameterizedTest
  @MethodSource("listStepCounts")
  void scanReportsEveryReferenceThatMovesMeanwhile(int undisturbedStepCount) throws IOException {
    RandomGenerator random = new SplittableRandom(undisturbedStepCount);
    Deque<Long> transactions = new ArrayDeque<>();
    for (int i = 0; i < 6000; i++) {
      TestMessage message = TestMessage.of(orders, "key" + i % 7, "body");
      if (i % 5 != 0) {
        message =
            message.withDeliverAtMs(fixture.getWallTimeMs() + random.nextInt(1, 16) * HOUR_MS / 3);
      }
      if (i % 99 == 0) {
        transactions.add(producer.prepare(message));
      } else {
        positions.add(producer.send(message));
      }
    }
    positions.addAll(transactions);

    Set<Long> reported = new HashSet<>();
    ReferenceScan scan =
        newLiveRecords().scanReferences(new PositionRange(0, fixture.log.getEndPosition()));
    for (int step = 0;
        scan.advanceScan((position, _, _) -> reported.add(position)) != ScanStatus.COMPLETE;
        step++) {
      if (step >= undisturbedStepCount) {
        for (int i = 0; i < 10 && !transactions.isEmpty(); i++) {
          producer.commit(transactions.removeLast());
        }
        fixture.clock.advanceMs(random.nextLong(2 * HOUR_MS));
      }
      fixture.advanceMs(200);
    }

    assertThat(reported)
        .isEqualTo(positions.stream().map(fixture::toPosition).collect(Collectors.toSet()));
  }

  @Test
  void scanOfARangeSkipsOnlyTheBucketsThatAreKnownToBeBelowIt() throws IOException {
    long oldPosition = sendTimer(10_000);
    long sharedOldPosition = sendTimer(20_000);
    long newPosition = sendTimer(20_000);
    assertThat(listPositionsFrom(newPosition)).contains(newPosition).doesNotContain(oldPosition);
    assertThat(listPositionsFrom(sharedOldPosition)).contains(sharedOldPosition, newPosition);

    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(listPositionsFrom(oldPosition))
        .containsExactlyInAnyOrder(oldPosition, sharedOldPosition, newPosition);
  }

  private long sendTimer(long delayMs) {
    return fixture.toPosition(
        producer.send(
            TestMessage.of(orders, "key", "body")
                .withDeliverAtMs(fixture.getWallTimeMs() + delayMs)));
  }

  private Set<Long> listPositionsFrom(long startPosition) throws IOException {
    Set<Long> reported = new HashSet<>();
    ReferenceScan scan =
        fixture
            .getBroker()
            .getLiveRecords()
            .scanReferences(new PositionRange(startPosition, Long.MAX_VALUE));
    while (scan.advanceScan((position, _, _) -> reported.add(position)) != ScanStatus.COMPLETE) {
      fixture.advanceMs(1);
    }
    return reported;
  }

  private LiveRecords newLiveRecords() throws IOException {
    Broker broker = fixture.getBroker();
    CompactedStore emptyStore =
        new CompactedStore(
            Path.of("/unused"),
            Checkpoint.EMPTY,
            fixture.storage,
            fixture.fileSystem,
            fixture.executors.getExecutors(),
            UnpooledByteBufAllocator.DEFAULT);
    return new LiveRecords(
        new Dispatcher(fixture.log, new Proposer(fixture.log)),
        broker.getTransactions(),
        broker.getTimers(),
        broker.getQueues(),
        emptyStore);
  }
}
