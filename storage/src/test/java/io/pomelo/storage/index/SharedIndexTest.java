package io.pomelo.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStoreEnvironment;
import io.pomelo.storage.repair.DataCopy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each entry's position is its visible position. The odd ones have keys in the upper half. */
class SharedIndexTest {
  private static final int CHILD = 0;
  private static final int OTHER = 1;
  private static final int PARENT = 2;
  private static final int ENTRY_COUNT = 10_000;
  private static final long HALF = KeyHash.ROUTING_HASH_COUNT / 2;

  private final QueueStoreEnvironment environment = new QueueStoreEnvironment();
  private final QueueIndexStore index =
      QueueIndexStore.open(
          environment.getContext(), 96 << 10, Checkpoint.EMPTY, () -> FormatVersion.V4);
  private long lastPosition;

  SharedIndexTest() throws IOException {}

  @Test
  void scanMissesNoEntryOfAChildWhoseRowItHasPassed() throws IOException {
    appendEntries(OTHER, ENTRY_COUNT, 0);
    appendEntries(PARENT, ENTRY_COUNT, 1);
    List<Long> positions = new ArrayList<>();
    ReferenceScan scan = index.getStoredRows().scanReferences(Long.MAX_VALUE, _ -> true);
    while (positions.isEmpty()) {
      advanceScan(scan, positions);
    }

    splitParent();
    index.discardBefore(PARENT, lastPosition + 1);
    while (advanceScan(scan, positions) != ScanStatus.COMPLETE) {
      environment.runUntilIdle(index::poll);
    }

    assertThat(positions)
        .filteredOn(position -> position > ENTRY_COUNT)
        .isEqualTo(listOddPositions(ENTRY_COUNT, 2 * ENTRY_COUNT));
  }

  @Test
  void rowWithAHoleServesReadsAndRepairsOnBothSides() throws IOException {
    appendEntries(PARENT, ENTRY_COUNT, 1);
    splitParent();
    appendEntries(PARENT, 2 * ENTRY_COUNT, 0);

    index.discardBefore(PARENT, 2 * ENTRY_COUNT + 1);
    environment.runUntilIdle(index::poll);

    assertThat(listPositions(CHILD)).isEqualTo(listOddPositions(0, ENTRY_COUNT));
    assertThat(listPositions(PARENT))
        .hasSizeLessThan(3 * ENTRY_COUNT / 2)
        .containsAll(LongStream.rangeClosed(2 * ENTRY_COUNT + 1, 3 * ENTRY_COUNT).boxed().toList());
    DataCopy copy = readCopy(ENTRY_COUNT - 1, 6000);
    assertThat(copy.status()).isEqualTo(DataCopy.Status.DISCARDED);
    assertThat(List.of(getPosition(copy, 0), getPosition(copy, 5999)))
        .containsExactly((long) ENTRY_COUNT, 0L);
    copy = readCopy(2 * ENTRY_COUNT - 5999, 6000);
    assertThat(List.of(getPosition(copy, 0), getPosition(copy, 5999)))
        .containsExactly(0L, 2L * ENTRY_COUNT + 1);
  }

  @Test
  void lastReaderOfADeletedParentFreesItsFiles() throws IOException {
    appendEntries(PARENT, ENTRY_COUNT, 1);
    splitParent();
    index.deleteQueue(PARENT);
    environment.runUntilIdle(index::poll);
    index.releaseRows(1);
    assertThat(listPositions(CHILD)).isEqualTo(listOddPositions(0, ENTRY_COUNT));

    index.deleteQueue(CHILD);
    environment.runUntilIdle(index::poll);

    List<Integer> counts = new ArrayList<>();
    index.getStoredRows().visitEntries(PARENT, entries -> counts.add(entries.getCount()));
    assertThat(counts).isEmpty();
    assertThat(index.getMemoryBytes()).isZero();
  }

  /** With {@code parityMask} 0, all keys are in the lower half. */
  private void appendEntries(int queueId, int count, int parityMask) {
    for (int i = 0; i < count; i++) {
      long position = ++lastPosition;
      index.append(queueId, position, 1, 1, 0, ((position & parityMask) << 63) | 1, position);
      environment.runUntilIdle(index::poll);
    }
  }

  private void splitParent() {
    QueueLayout inherited =
        index
            .getEditor()
            .splitQueue(
                PARENT,
                new IndexEditor.QueueState(HashRange.ALL, 0, lastPosition),
                new HashRange(0, HALF));
    index.getEditor().openChild(CHILD, inherited, new HashRange(HALF, 2 * HALF));
  }

  private ScanStatus advanceScan(ReferenceScan scan, List<Long> positions) throws IOException {
    environment.executors.runAll();
    return scan.advanceScan((position, _, _) -> positions.add(position));
  }

  private List<Long> listPositions(int queueId) throws IOException {
    List<Long> positions = new ArrayList<>();
    IndexCursor cursor = index.newCursor(100);
    cursor.seekRange(queueId, 0, Long.MAX_VALUE);
    while (true) {
      if (!cursor.tryLoad()) {
        environment.executors.runAll();
      } else if (cursor.hasEntry()) {
        positions.add(cursor.getPosition());
        cursor.nextEntry();
      } else {
        return positions;
      }
    }
  }

  private DataCopy readCopy(long offset, int count) {
    ByteBuf request =
        Unpooled.buffer().writeInt(PARENT).writeLong(offset).writeInt(count).writeByte(2);
    CompletableFuture<DataCopy> copy = new CompletableFuture<>();
    index.getRepairableStore().readCopy(request, 0, copy::complete);
    environment.executors.runAll();
    return copy.resultNow();
  }

  private static long getPosition(DataCopy copy, int index) {
    return copy.content().getLong(index * EntryBatch.ENTRY_BYTES + Long.BYTES);
  }

  private static List<Long> listOddPositions(long start, long end) {
    return LongStream.range(start, end).filter(position -> position % 2 == 1).boxed().toList();
  }
}
