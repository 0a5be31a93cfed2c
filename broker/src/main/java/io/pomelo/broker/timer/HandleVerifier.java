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
 * Checks that an applied cancellation names a timer, which its bucket cannot tell without a scan.
 * It delays only the response, so it never makes a cancellation lose against firing.
 */
final class HandleVerifier {
  /** Leaves the cold readers to deliveries and to the bodies of due timers. */
  private static final int MAX_ACTIVE_READS = 4;

  /** Beyond this, a slow disk would make valid cancellations time out, so none is verified. */
  private static final int MAX_WAITING_READS = 4096;

  private final RecordReader reader;
  private final ScheduleStore store;
  private final LongUnaryOperator rollbackFinder;
  private final ArrayDeque<HeaderRead> waitingReads = new ArrayDeque<>();
  private int activeReadCount;

  /**
   * {@code rollbackFinder} maps a half message's position to that of its rolled-back transaction,
   * or to -1.
   */
  HandleVerifier(RecordReader reader, ScheduleStore store, LongUnaryOperator rollbackFinder) {
    this.reader = reader;
    this.store = store;
    this.rollbackFinder = rollbackFinder;
  }

  /** Passes CANCELLED to {@code callback}, unless {@code timer} is proven not to exist. */
  void verifyCancellation(Timer timer, Consumer<CancelOutcome> callback) {
    if (isCachedTimer(timer) || waitingReads.size() >= MAX_WAITING_READS) {
      callback.accept(CancelOutcome.CANCELLED);
    } else {
      waitingReads.add(new HeaderRead(timer, callback));
      startReads();
    }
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
    private final Consumer<CancelOutcome> callback;

    HeaderRead(Timer timer, Consumer<CancelOutcome> callback) {
      this.timer = timer;
      this.callback = callback;
    }

    @Override
    public void onRead(ByteBuf header) {
      boolean isTimer = isHeaderOf(timer, header, 0);
      header.release();
      finishRead();
      if (isTimer) {
        callback.accept(CancelOutcome.CANCELLED);
      } else {
        // The header has no checksum of its own and may be damaged, so the bucket decides.
        store.scanOutcome(timer.deliverAtMs(), timer.position(), callback);
      }
    }

    /** Compaction drops the record of a cancelled timer, whose cancellation may be repeated. */
    @Override
    public void onFailure(IOException failure) {
      finishRead();
      boolean isRolledBack = rollbackFinder.applyAsLong(timer.position()) == timer.position();
      callback.accept(isRolledBack ? CancelOutcome.NOT_FOUND : CancelOutcome.CANCELLED);
    }

    private void finishRead() {
      activeReadCount--;
      startReads();
    }
  }
}
