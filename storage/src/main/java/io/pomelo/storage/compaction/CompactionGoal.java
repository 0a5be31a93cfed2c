package io.pomelo.storage.compaction;

import org.jspecify.annotations.Nullable;

/**
 * What one pass should achieve, and may spend.
 *
 * @param startPosition where the log that the state still needs starts; not below the boundary
 * @param requiredPosition the boundary to reach whatever it frees; no effect up to {@code
 *     startPosition}
 * @param endPosition the highest new boundary. Every command below it has been applied
 * @param copyCost the bytes that copying one live byte must free
 * @param minFreedBytes the least gain for which the boundary moves
 * @param maxCopiedBytes bounds the disk space of the pass
 * @param maxCopiedRecords bounds the memory of the pass
 * @param fileBytes the size at which a new file ends
 * @param includesFiles whether the compacted files are counted too, and replaced if sparse or
 *     damaged
 * @param links null if all live records are copied
 */
public record CompactionGoal(
    long startPosition,
    long requiredPosition,
    long endPosition,
    double copyCost,
    long minFreedBytes,
    long maxCopiedBytes,
    long maxCopiedRecords,
    long fileBytes,
    boolean includesFiles,
    @Nullable LinkOptions links) {

  /** Creates a goal that includes the files, without links. */
  public CompactionGoal(
      long startPosition,
      long requiredPosition,
      long endPosition,
      double copyCost,
      long minFreedBytes,
      long maxCopiedBytes,
      long maxCopiedRecords,
      long fileBytes) {
    this(
        startPosition,
        requiredPosition,
        endPosition,
        copyCost,
        minFreedBytes,
        maxCopiedBytes,
        maxCopiedRecords,
        fileBytes,
        /* includesFiles= */ true,
        /* links= */ null);
  }
}
