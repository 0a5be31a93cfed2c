package io.pomelo.storage.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.queue.QueueKind;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.queue.QueueStoreContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadedBucketTest {
  private static final long DUE_MS = 5000;

  @Test
  void cancellationsThatNameNoTimerAreDroppedAndOthersKept() throws IOException {
    QueueStoreContext context =
        new QueueStoreContext(
            new MemoryFileSystem(), new ManualExecutors().getExecutors(), Path.of("/state"));
    QueueStore queues = QueueStore.open(context, QueueKind.SCHEDULE, 64 << 20, Checkpoint.EMPTY);
    BucketTable table =
        new BucketTable(queues, new ScheduleContext(() -> FormatVersion.CURRENT, (_, _) -> true));
    for (long position = 0; position < 100; position++) {
      table.appendSchedule(DUE_MS + position % 3, 0, 0, position, 1, 0, 0);
      if (position % 2 == 0) {
        table.appendCancel(DUE_MS + position % 3, position);
      }
    }
    LongStream.range(100, 100_000).forEach(position -> table.appendCancel(DUE_MS, position));

    LoadedBucket bucket = new LoadedBucket(queues, table.findBucket(DUE_MS));

    assertThat(bucket.tryCatchUp()).isTrue();
    assertThat(bucket.getCancelledCount()).isLessThan(1500);
    List<Long> firedPositions = new ArrayList<>();
    bucket.fireTimers(Long.MAX_VALUE, 100, (_, position, _, _, _) -> firedPositions.add(position));
    assertThat(firedPositions).hasSize(50).allMatch(position -> position % 2 == 1);
  }
}
