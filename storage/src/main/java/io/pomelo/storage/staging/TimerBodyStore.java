package io.pomelo.storage.staging;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.queue.QueueStoreContext;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Has the bodies of timers in memory when they fire. A body gets there in one of three ways, in
 * order of preference; journal/timer-bodies.md compares them.
 *
 * <ol>
 *   <li>It is copied when its timer is scheduled, and stays in memory because it is due soon.
 *   <li>It is copied then, and waits in the staging file with other bodies of its due second.
 *   <li>It is read from the log when its due time approaches, which can cost a disk read per body.
 * </ol>
 *
 * <p>Full pages of all three kinds are written to the staging file, so that a restart finds them.
 * Everything runs on the replica thread. Seconds are identified by their start time.
 */
public final class TimerBodyStore {
  private static final String SECTION = "timer-bodies";
  private static final long RESIDENT_HORIZON_MS = 60_000;

  /** A body that is due sooner is near the log's end, which a restart reads anyway. */
  private static final long MIN_PERSISTED_DELAY_MS = 5000;

  /** A distant second is copied beyond a page's worth of records of this size. */
  private static final int THRESHOLD_RECORD_BYTES = 256;

  /** Leaves cold-read threads to apply and to consumers, however many seconds are loading. */
  private static final int MAX_RUNNING_LOADS = 3;

  private final StagingLimits limits;
  private final RecordReader log;
  private final RecordSource tailCache;
  private final CacheFirstReader reader;
  private final BodyCache cache;
  private final StagingFile file;
  private final Long2ObjectHashMap<StagedSecond> pendingSeconds = new Long2ObjectHashMap<>();
  private final FiredSeconds firedSeconds;
  private final SlotAdmission admission;

  /** The seconds whose open page is for the file, in the order in which those were started. */
  private final LinkedHashSet<StagedSecond> swappingSeconds = new LinkedHashSet<>();

  private long latestPollMs;

  /** Above the log position of every copied record. */
  private long copiedEndPosition;

  private boolean areLogReadsPaused;
  private int runningLoadCount;

  /** Starts empty. {@code log} supplies the bodies. */
  public TimerBodyStore(
      QueueStoreContext context,
      StagingLimits limits,
      ByteBufAllocator allocator,
      RecordReader log) {
    this.limits = limits;
    this.log = log;
    tailCache = log::copyCached;
    cache = new BodyCache(limits, allocator);
    file = new StagingFile(context, limits, cache);
    admission = new SlotAdmission(file);
    firedSeconds = new FiredSeconds(cache);
    reader = new CacheFirstReader(cache, firedSeconds, log, allocator);
  }

  /**
   * Finds the pages that were written before {@code checkpoint}. It must precede all other calls,
   * and blocks.
   *
   * @param isSecondPending tests the start of a second. The others have just fired, and are loaded
   *     at once for consumers that have not received them
   */
  public void restoreCopies(Checkpoint checkpoint, LongPredicate isSecondPending)
      throws IOException {
    ByteBuf section = checkpoint.getSection(SECTION);
    // Later positions can hold other records if the log has been restored from an older copy.
    copiedEndPosition = section == null || !limits.isCopyEnabled() ? 0 : section.readLong();
    SortedMap<Long, StagedSecond> seconds = new TreeMap<>();
    for (Slot slot : file.restoreSlots(copiedEndPosition)) {
      seconds.computeIfAbsent(slot.secondMs(), this::addSecond).restoreSlot(slot);
    }
    for (StagedSecond second : seconds.values()) {
      admission.addOwner(second);
      if (!isSecondPending.test(second.getStartMs())) {
        onSecondFired(second.getStartMs());
      }
    }
  }

  /** Makes the written pages survive a restart. The checkpoint does not depend on their success. */
  public void captureCheckpoint(CheckpointBuilder builder) {
    file.persistSlots();
    long endPosition = copiedEndPosition;
    builder.addSnapshotSection(SECTION, section -> section.writeLong(endPosition));
  }

  /** Returns a reader of the log that also finds the bodies of loaded seconds in memory. */
  public RecordReader getRecordReader() {
    return reader;
  }

  public long getMemoryBytes() {
    return cache.getMemoryBytes();
  }

  public long getDiskBytes() {
    return file.getDiskBytes();
  }

  /** Disabling the file discards its content, so that the log can use the disk space. */
  public void setFileEnabled(boolean isEnabled) {
    admission.setEnabled(isEnabled);
  }

  /**
   * Copies the body of a timer that is being scheduled, if that is worthwhile and possible.
   *
   * @param delayMs the time until the timer is due
   * @param timerCount the pending timers of the second
   */
  public void copyBody(long secondMs, long delayMs, long timerCount, long position, int size) {
    if (!limits.isCopyEnabled() || !fitsInPage(size)) {
      return;
    }
    StagedSecond second = pendingSeconds.get(secondMs);
    boolean isResident =
        (second != null && second.isLoadStarted())
            || (delayMs < RESIDENT_HORIZON_MS
                && cache.getUnindexedPageCount() < limits.getMaxPageCount() / 2);
    long uncopiedCount = timerCount - (second == null ? 0 : second.getRecordCount());
    if (!isResident && uncopiedCount <= limits.getPageSize() / THRESHOLD_RECORD_BYTES) {
      return;
    }
    if (second == null) {
      second = addSecond(secondMs);
    }
    second.setTimerCount(timerCount);
    appendRecord(second, isResident, delayMs, position, size, tailCache);
  }

  /** Returns how many bodies of the second need not be read from the log. */
  public long countCopiedBodies(long secondMs) {
    StagedSecond second = pendingSeconds.get(secondMs);
    return second == null ? 0 : second.getRecordCount();
  }

  /** Returns about how many calls of {@link #advanceLoad} the second needs. */
  public long countLoadSteps(long secondMs) {
    StagedSecond second = pendingSeconds.get(secondMs);
    return second == null ? 0 : second.countLoadSteps();
  }

  /** Makes a few more copies of a pending second readable, and returns whether all of them are. */
  public boolean advanceLoad(long secondMs) {
    StagedSecond second = pendingSeconds.get(secondMs);
    if (second == null) {
      second = addSecond(secondMs);
    }
    swappingSeconds.remove(second);
    return second.advanceLoad(second.getRecordsPerStep());
  }

  public void setLogReadsPaused(boolean isPaused) {
    areLogReadsPaused = isPaused;
  }

  /** Returns whether {@link #readBodies} may be called now. */
  public boolean canReadBodies() {
    return !areLogReadsPaused && runningLoadCount < MAX_RUNNING_LOADS;
  }

  /** Returns whether the record at {@code position} is readable without the log. */
  public boolean containsBody(long position) {
    return cache.containsRecord(position);
  }

  /**
   * Reads bodies from the log, after {@link #advanceLoad} for their second, and then runs {@code
   * onComplete}. Takes ownership of the arrays, which must not be empty.
   */
  public void readBodies(
      long secondMs, long[] positions, int[] sizes, int[] checksums, Runnable onComplete) {
    StagedSecond second = Objects.requireNonNull(pendingSeconds.get(secondMs));
    BodyLoad.Target target =
        new BodyLoad.Target() {
          @Override
          public boolean canStore(int size) {
            return fitsInPage(size) && !cache.hasReachedShare(1);
          }

          @Override
          public void storeRecord(long position, int size, RecordSource source) {
            if (second.equals(pendingSeconds.get(secondMs))) {
              appendRecord(
                  second, /* isResident= */ true, secondMs - latestPollMs, position, size, source);
            }
          }
        };
    runningLoadCount++;
    new BodyLoad(
            log,
            target,
            positions,
            sizes,
            checksums,
            () -> {
              runningLoadCount--;
              onComplete.run();
            })
        .startNextRead();
  }

  /** Reports that no timer of the second is pending. Its bodies stay readable for a while. */
  public void onSecondFired(long secondMs) {
    removeSecond(secondMs, firedSeconds::addSecond);
  }

  /** Drops the copies of the pending seconds from {@code startMs} up to {@code endMs}. */
  public void discardSeconds(long startMs, long endMs) {
    for (long secondMs : List.copyOf(pendingSeconds.keySet())) {
      if (secondMs >= startMs && secondMs < endMs) {
        removeSecond(secondMs, firedSeconds::discardSecond);
      }
    }
  }

  /** Loads and releases a bounded number of fired bodies. Call it every few milliseconds. */
  public void advanceFiredSeconds(long wallTimeMs) {
    latestPollMs = wallTimeMs;
    firedSeconds.poll(wallTimeMs);
    reader.resumeReads();
    file.shrinkFile();
  }

  /** Releases all pages; those of running I/O follow when it completes. The files stay. */
  public void close() {
    file.cancelWrites();
    discardSeconds(Long.MIN_VALUE, Long.MAX_VALUE);
    firedSeconds.close();
    reader.resumeReads();
  }

  private boolean fitsInPage(int size) {
    return BodyPage.computeStoredSize(size) <= limits.getPageSize();
  }

  private StagedSecond addSecond(long secondMs) {
    StagedSecond second = new StagedSecond(secondMs, cache, file);
    pendingSeconds.put(secondMs, second);
    return second;
  }

  private void removeSecond(long secondMs, Consumer<StagedSecond> receiver) {
    StagedSecond second = pendingSeconds.remove(secondMs);
    if (second != null) {
      swappingSeconds.remove(second);
      admission.removeOwner(second);
      receiver.accept(second);
    }
  }

  private void appendRecord(
      StagedSecond second,
      boolean isResident,
      long delayMs,
      long position,
      int size,
      RecordSource source) {
    if (second.hasSpaceFor(size) || startPage(second, isResident, delayMs)) {
      second.appendRecord(position, size, source);
      copiedEndPosition = Math.max(copiedEndPosition, position + 1);
    }
  }

  private boolean startPage(StagedSecond second, boolean isResident, long delayMs) {
    if (second.hasOpenPage()) {
      if (limits.isCopyEnabled()
          && delayMs >= MIN_PERSISTED_DELAY_MS
          && admission.tryAdmitPage(second)) {
        second.writeOpenPage(isResident);
      } else if (!isResident) {
        return false;
      }
    }
    swappingSeconds.remove(second);
    if (!isResident) {
      // Writing a partly filled page instead could cost a disk write for each body.
      if (swappingSeconds.size() > limits.getMaxPageCount() / 4) {
        swappingSeconds.removeFirst().discardOpenPage();
      }
      swappingSeconds.add(second);
    }
    return second.startPage();
  }
}
