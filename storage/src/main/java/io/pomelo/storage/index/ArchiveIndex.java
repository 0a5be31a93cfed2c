package io.pomelo.storage.index;

import io.pomelo.storage.archive.ArchiveReader;
import io.pomelo.storage.archive.Block;
import io.pomelo.storage.archive.RecordKey;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches the messages that this group has uploaded to its object store. Each call ends within a
 * few seconds, after it has returned. While the store is unavailable, it fails with a {@link
 * RemoteIndex.UnavailableException}.
 */
public interface ArchiveIndex {
  /**
   * Finds the first block of {@code stream} that ends above {@code offset}, or null. It may skip
   * those that became visible below {@code minPosition}, or in which {@code filter} selects
   * nothing.
   */
  void findBlock(
      int stream,
      long offset,
      long minPosition,
      Block.@Nullable Filter filter,
      Consumer<@Nullable Block> onFound,
      Consumer<IOException> onFailure);

  /** Finds the first stored offset of {@code stream} from a visible position on. */
  void findOffset(
      int stream, long visiblePosition, LongConsumer onFound, Consumer<IOException> onFailure);

  /** Finds the visible position of the first command since {@code timeMs}, or the archive's end. */
  void findPosition(long timeMs, LongConsumer onFound, Consumer<IOException> onFailure);

  /**
   * Finds a record in the segments above {@code minPosition}, or null. Each segment that may have
   * it is one such call.
   */
  void findRecord(
      RecordKey key,
      long minPosition,
      Consumer<ArchiveReader.@Nullable FoundRecord> onFound,
      Consumer<IOException> onFailure);
}
