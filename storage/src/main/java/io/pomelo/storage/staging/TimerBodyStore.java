package io.pomelo.storage.staging;

import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.queue.QueueStoreContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Has the bodies of timers in memory when they fire. A body gets there in one of three ways, in
 * order of preference; journal/timer-bodies.md compares them.
 *
 * <ol>
 *   <li>It is copied when its timer is scheduled, and stays in memory because it is due soon.
 *   <li>It is copied then, and waits in the staging file with other bodies of its due second.
 *   <li>It is read from the log when its due time approaches, which costs a disk read per body.
 * </ol>
 *
 * <p>Everything runs on the replica thread. Seconds are identified by their start time.
 */
public final class TimerBodyStore {
  private static final long RESIDENT_HORIZON_MS = 60_000;

  /** Lets a consumer that is behind, or reconnects, still find the bodies of fired timers. */
  private static final long FIRED_RETENTION_MS = 15_000;

  /** Replaces that retention above {@link #SHORTAGE_SHARE} of the memory. */
  private static final long MIN_FIRED_RETENTION_MS = 3000;

  private static final double SHORTAGE_SHARE = 0.9;

  /** An empty file admits the bodies of a second beyond a page's worth of records of this size. */
  private static final int THRESHOLD_RECORD_BYTES = 256;

  /** How often that threshold doubles while the file fills. */
  private static final int THRESHOLD_DOUBLINGS = 10;

  /** Leaves cold-read threads to apply and to consumers, however many seconds are loading. */
  private static final int MAX_RUNNING_LOADS = 3;

  private record FiredSecond(StagedSecond second, long firedAtMs) {}

  private final StagingLimits limits;
  private final RecordReader log;
  private final RecordSource tailCache;
  private final RecordReader reader;
  private final BodyCache cache;
  private final StagingFile file;
  private final Long2ObjectHashMap<StagedSecond> pendingSeconds = new Long2ObjectHashMap<>();
  private final ArrayDeque<FiredSecond> firedSeconds = new ArrayDeque<>();

  /** The seconds whose open page is for the file, in the order in which those were started. */
  private final LinkedHashSet<StagedSecond> swappingSeconds = new LinkedHashSet<>();

  private long latestPollMs;
  private boolean isFileEnabled = true;
  private boolean areLogReadsPaused;
  private int runningLoadCount;

  /** Starts empty. {@code log} supplies the bodies. */
  public TimerBodyStore(
      QueueStoreContext context, StagingLimits limits, ByteBufAllocator allocator, RecordReader log)
      throws IOException {
    this.limits = limits;
    this.log = log;
    tailCache = log::copyCached;
    cache = new BodyCache(limits, allocator);
    file = new StagingFile(context, limits, cache);
    reader = new CacheFirstReader(cache, log, allocator);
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
    if (isFileEnabled && !isEnabled) {
      file.cancelWrites();
      pendingSeconds.values().forEach(StagedSecond::discardSlots);
    }
    isFileEnabled = isEnabled;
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
    if (!isResident
        && !isAdmittedToFile(timerCount - (second == null ? 0 : second.getRecordCount()))) {
      return;
    }
    if (second == null) {
      second = addSecond(secondMs);
    }
    if (second.hasSpaceFor(size) || startPage(second, isResident)) {
      second.appendRecord(position, size, tailCache);
    }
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
    return second.advanceLoad();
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
  public void readBodies(long secondMs, long[] positions, int[] sizes, Runnable onComplete) {
    StagedSecond second = Objects.requireNonNull(pendingSeconds.get(secondMs));
    BodyLoad.Target target =
        new BodyLoad.Target() {
          @Override
          public boolean canStore(int size) {
            return fitsInPage(size) && !cache.hasReachedShare(1);
          }

          @Override
          public void storeRecord(long position, int size, RecordSource source) {
            boolean isPending = second.equals(pendingSeconds.get(secondMs));
            if (isPending
                && (second.hasSpaceFor(size) || second.startPage(/* isResident= */ true))) {
              second.appendRecord(position, size, source);
            }
          }
        };
    runningLoadCount++;
    new BodyLoad(
            log,
            target,
            positions,
            sizes,
            () -> {
              runningLoadCount--;
              onComplete.run();
            })
        .startNextRead();
  }

  /** Reports that no timer of the second is pending. Its bodies stay readable for a while. */
  public void onSecondFired(long secondMs) {
    StagedSecond second = pendingSeconds.remove(secondMs);
    if (second != null) {
      swappingSeconds.remove(second);
      second.markFired();
      firedSeconds.add(new FiredSecond(second, latestPollMs));
    }
  }

  /** Releases a bounded number of fired bodies. Call it every few milliseconds. */
  public void releaseFiredBodies(long wallTimeMs) {
    latestPollMs = wallTimeMs;
    long retentionMs =
        cache.hasReachedShare(SHORTAGE_SHARE) ? MIN_FIRED_RETENTION_MS : FIRED_RETENTION_MS;
    long remainingCount = StagedSecond.RECORDS_PER_STEP;
    // The difference is negative after a backward clock step.
    while (remainingCount > 0
        && !firedSeconds.isEmpty()
        && Math.abs(wallTimeMs - firedSeconds.getFirst().firedAtMs()) >= retentionMs) {
      StagedSecond oldest = firedSeconds.getFirst().second();
      remainingCount -= oldest.releasePages(remainingCount);
      if (!oldest.hasPages()) {
        firedSeconds.removeFirst();
      }
    }
    file.shrinkFile();
  }

  /** Releases all pages; those of running I/O follow when it completes. */
  public void close() {
    file.cancelWrites();
    List.copyOf(pendingSeconds.keySet()).forEach(this::onSecondFired);
    firedSeconds.forEach(fired -> fired.second().releasePages(Long.MAX_VALUE));
    firedSeconds.clear();
  }

  private boolean fitsInPage(int size) {
    return BodyPage.computeStoredSize(size) <= limits.getPageSize();
  }

  /**
   * What limits firing is the most log reads that one second needs. As the file fills, it is
   * therefore reserved for ever larger seconds, and a burst finds space behind many ordinary ones.
   */
  private boolean isAdmittedToFile(long uncopiedCount) {
    double usedShare = file.getUsedShare();
    long threshold =
        (long) (limits.getPageSize() / THRESHOLD_RECORD_BYTES)
            << (int) (usedShare * THRESHOLD_DOUBLINGS);
    return isFileEnabled && usedShare < 1 && uncopiedCount > threshold;
  }

  private StagedSecond addSecond(long secondMs) {
    StagedSecond second = new StagedSecond(cache, file);
    pendingSeconds.put(secondMs, second);
    return second;
  }

  private boolean startPage(StagedSecond second, boolean isResident) {
    swappingSeconds.remove(second);
    if (!isResident) {
      // Writing a partly filled page instead could cost a disk write for each body.
      if (swappingSeconds.size() > limits.getMaxPageCount() / 4) {
        swappingSeconds.removeFirst().discardOpenPage();
      }
      swappingSeconds.add(second);
    }
    return second.startPage(isResident);
  }
}
