package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.timer.CancelTimersRequest.Timer;
import io.pomelo.storage.log.CachedRange;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.schedule.CancelOutcome;
import io.pomelo.storage.schedule.ScheduleStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * Checks that an applied cancellation names a timer. It delays only the response, so it never makes
 * a cancellation lose against firing.
 *
 * <p>Either the record's header or the bucket's events prove that the timer exists. Disproving it
 * takes both, because a header can be damaged, and a purge drops the events of a cancelled timer.
 */
final class HandleVerifier {
  /** Leaves the cold readers to deliveries and to the bodies of due timers. */
  private static final int MAX_ACTIVE_READS = 4;

  /**
   * Beyond this, the bucket is read first, which verifies all cancellations of a second at once.
   */
  private static final int MAX_WAITING_READS = 4096;

  // Beyond either of these, a slow disk would make the leader refuse valid cancellations, whose
  // timers would then fire. The result is UNVERIFIED instead.
  private static final int MAX_WAITING_SCANS = 65_536;
  private static final int MAX_SCANNED_BUCKET_EVENTS = 1 << 18;

  /** What a record's header tells about a handle. */
  private enum Header {
    MATCHING,
    DIFFERENT,
    UNREADABLE
  }

  private final RecordReader reader;
  private final ScheduleStore store;
  private final LongUnaryOperator rollbackFinder;
  private final ArrayDeque<HeaderRead> waitingReads = new ArrayDeque<>();
  private int activeReadCount;
  private int waitingScanCount;

  /**
   * {@code rollbackFinder} maps a half message's position to that of its rolled-back transaction,
   * or to -1.
   */
  HandleVerifier(RecordReader reader, ScheduleStore store, LongUnaryOperator rollbackFinder) {
    this.reader = reader;
    this.store = store;
    this.rollbackFinder = rollbackFinder;
  }

  /** Passes the outcome to {@code callback}, possibly before this call returns. */
  void verifyCancellation(Timer timer, Consumer<CancelOutcome> callback) {
    if (isCachedTimer(timer)) {
      callback.accept(CancelOutcome.CANCELLED);
    } else if (waitingReads.size() < MAX_WAITING_READS) {
      verifyByHeader(timer, callback);
    } else if (waitingScanCount < MAX_WAITING_SCANS
        && store.countBucketEvents(timer.deliverAtMs()) <= MAX_SCANNED_BUCKET_EVENTS) {
      waitingScanCount++;
      verifyByBucket(
          timer,
          outcome -> {
            waitingScanCount--;
            callback.accept(outcome);
          });
    } else {
      callback.accept(CancelOutcome.UNVERIFIED);
    }
  }

  private void verifyByHeader(Timer timer, Consumer<CancelOutcome> callback) {
    readHeader(
        timer,
        header -> {
          if (header == Header.MATCHING) {
            callback.accept(CancelOutcome.CANCELLED);
          } else {
            scanBucket(timer, callback, () -> callback.accept(judgeAbsentTimer(timer, header)));
          }
        });
  }

  private void verifyByBucket(Timer timer, Consumer<CancelOutcome> callback) {
    scanBucket(
        timer,
        callback,
        () -> readHeader(timer, header -> callback.accept(judgeAbsentTimer(timer, header))));
  }

  private void scanBucket(Timer timer, Consumer<CancelOutcome> onFound, Runnable onAbsent) {
    store.scanOutcome(
        timer.deliverAtMs(),
        timer.position(),
        outcome -> {
          if (outcome == CancelOutcome.NOT_FOUND) {
            onAbsent.run();
          } else {
            onFound.accept(outcome);
          }
        });
  }

  /** Returns the outcome for a timer that its bucket lacks. */
  private CancelOutcome judgeAbsentTimer(Timer timer, Header header) {
    return switch (header) {
      case MATCHING -> CancelOutcome.CANCELLED;
      case DIFFERENT -> CancelOutcome.NOT_FOUND;
      // Compaction drops the record of a cancelled timer, whose cancellation may be repeated.
      case UNREADABLE ->
          rollbackFinder.applyAsLong(timer.position()) == timer.position()
              ? CancelOutcome.NOT_FOUND
              : CancelOutcome.UNVERIFIED;
    };
  }

  private void readHeader(Timer timer, Consumer<Header> callback) {
    waitingReads.add(new HeaderRead(timer, callback));
    startReads();
  }

  private boolean isCachedTimer(Timer timer) {
    CachedRange range = reader.findCachedRange(timer.position());
    return range != null
        && range.containsBytes(timer.position(), MessageRecord.HEADER_SIZE)
        && isHeaderOf(timer, range.buffer(), range.getIndex(timer.position()));
  }

  /** A rolled-back half message keeps its header, but has never been a timer. */
  private boolean isHeaderOf(Timer timer, ByteBuf buffer, int index) {
    return MessageRecord.isPlausibleHeader(buffer, index)
        && MessageRecord.getDeliverAtMs(buffer, index) == timer.deliverAtMs()
        && !(MessageRecord.hasFlag(buffer, index, MessageRecord.FLAG_TRANSACTIONAL)
            && rollbackFinder.applyAsLong(timer.position()) >= 0);
  }

  private void startReads() {
    while (activeReadCount < MAX_ACTIVE_READS && !waitingReads.isEmpty()) {
      HeaderRead read = waitingReads.remove();
      activeReadCount++;
      reader.readHeader(read.timer.position(), read);
    }
  }

  private final class HeaderRead implements ReadCallback {
    private final Timer timer;
    private final Consumer<Header> callback;

    HeaderRead(Timer timer, Consumer<Header> callback) {
      this.timer = timer;
      this.callback = callback;
    }

    @Override
    public void onRead(ByteBuf header) {
      boolean isTimer = isHeaderOf(timer, header, 0);
      header.release();
      finishRead(isTimer ? Header.MATCHING : Header.DIFFERENT);
    }

    @Override
    public void onFailure(IOException failure) {
      finishRead(Header.UNREADABLE);
    }

    private void finishRead(Header result) {
      activeReadCount--;
      startReads();
      callback.accept(result);
    }
  }
}
