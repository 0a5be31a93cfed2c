package io.pomelo.broker.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.queue.GivenUpQueues.GivenUpQueue;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.index.IndexCursor;
import io.pomelo.storage.index.IndexScan;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Compares one {@link IndexScan} of a group's queues with an {@link IndexCursor} for each. */
final class ScanComparison {
  private record Message(long offset, long position, int size, long visiblePosition) {}

  private ScanComparison() {}

  /** Each queue gets a random range, and some visitors stop early. */
  static void assertScanAgreesWithCursors(
      BrokerCluster cluster, int groupId, SplittableRandom random) {
    BrokerFixture group = cluster.getGroup(groupId);
    QueueTable queues = group.getBroker().getQueues();
    QueueIndexStore store = queues.getIndexStore();
    IndexScan scan = store.newScan(16);
    Map<Integer, List<Message>> expected = new HashMap<>();
    Map<Integer, List<Message>> actual = new HashMap<>();
    for (int queueId :
        IntStream.concat(
                queues.streamQueueIds(),
                queues.getMoves().getGivenUpQueues().listQueues().stream()
                    .mapToInt(GivenUpQueue::layoutId))
            .toArray()) {
      long offsetLimit = store.getEndOffset(queueId) + 1;
      long startOffset = random.nextBoolean() ? 0 : random.nextLong(offsetLimit);
      long endOffset = random.nextBoolean() ? offsetLimit : random.nextLong(offsetLimit);
      int maxCount = random.nextInt(4) == 0 ? 3 : Integer.MAX_VALUE;
      IndexCursor cursor = store.newCursor(16);
      cursor.seekRange(queueId, startOffset, endOffset);
      expected.put(queueId, readMessages(group, cursor).stream().limit(maxCount).toList());
      List<Message> messages = new ArrayList<>();
      actual.put(queueId, messages);
      scan.addQueue(
          queueId,
          startOffset,
          endOffset,
          (offset, position, size, _, visiblePosition) -> {
            messages.add(new Message(offset, position, size, visiblePosition));
            return messages.size() < maxCount;
          });
      runScan(group, scan, /* isLastQueue= */ false);
    }
    runScan(group, scan, /* isLastQueue= */ true);
    assertThat(actual).isEqualTo(expected);
  }

  private static void runScan(BrokerFixture group, IndexScan scan, boolean isLastQueue) {
    while (scan.runStep(isLastQueue) != ScanStatus.COMPLETE) {
      group.executors.runAll();
    }
  }

  private static List<Message> readMessages(BrokerFixture group, IndexCursor cursor) {
    List<Message> messages = new ArrayList<>();
    try {
      while (true) {
        if (!cursor.tryLoad()) {
          group.executors.runAll();
        } else if (cursor.hasEntry()) {
          messages.add(
              new Message(
                  cursor.getOffset(),
                  cursor.getPosition(),
                  cursor.getSize(),
                  cursor.getAttribute()));
          cursor.nextEntry();
        } else {
          return messages;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
