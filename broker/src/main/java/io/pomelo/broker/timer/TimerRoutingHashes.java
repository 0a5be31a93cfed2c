package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.schedule.ScheduleStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A timer from before format version 4 lacks the routing hash, which selects its queue after a
 * split. A fire command waits until this has read it from the record.
 */
final class TimerRoutingHashes {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimerRoutingHashes.class);
  private static final int MAX_READ_COUNT = 4096;
  private static final int MAX_READ_BYTES = 1 << 20;

  /** A failed read starts the repair of the record. */
  private static final long RETRY_INTERVAL_MS = 200;

  private final BrokerContext context;
  private final QueueTable queues;
  private final ScheduleStore store;
  private final Map<Long, Long> keyHashesByPosition = new HashMap<>();
  private boolean isReading;
  private boolean isRecordCorrupt;
  private long nextReadMs = Long.MIN_VALUE;
  private long selectedBytes;

  /** The timers of the next read. */
  private final IndexEntries missingTimers = new IndexEntries(MAX_READ_COUNT);

  TimerRoutingHashes(BrokerContext context, QueueTable queues, ScheduleStore store) {
    this.context = context;
    this.queues = queues;
    this.store = store;
  }

  /** Returns whether {@link #getKeyHash} knows all timers of {@code fire}. */
  boolean tryLoadHashes(FireCommand fire) {
    if (!queues.getResolver().hasSplitQueues()) {
      return true;
    }
    if (isReading || context.clock().getMonotonicMs() < nextReadMs) {
      return false;
    }
    missingTimers.reset(0);
    selectedBytes = 0;
    if (!store.tryVisitUnroutedTimers(fire.throughMs(), fire.maxCount(), this::selectTimer)) {
      return false;
    }
    if (missingTimers.getCount() == 0) {
      return true;
    }
    readHashes();
    return false;
  }

  /** Returns the whole key hash of a timer if its queue depends on that. */
  long getKeyHash(int queueId, long position, int checksum, long storedKeyHash) {
    return IndexEntries.hasRoutingHash(checksum, storedKeyHash) || !needsHash(queueId, position)
        ? storedKeyHash
        : Objects.requireNonNull(keyHashesByPosition.get(position));
  }

  /** Returns whether the last read for the waiting fire command has found a corrupt record. */
  boolean isRecordCorrupt() {
    return isRecordCorrupt;
  }

  void clearHashes() {
    isRecordCorrupt = false;
    keyHashesByPosition.clear();
  }

  /** Compaction drops the record of a timer whose queues have all left. */
  private boolean needsHash(int queueId, long position) {
    return queues.getResolver().isSplit(queueId, position)
        && queues.findTopic(queueId, position) != null;
  }

  private void selectTimer(
      int queueId, long position, int size, int checksum, int tagHash, long keyHash) {
    if (!missingTimers.isFull()
        && selectedBytes < MAX_READ_BYTES
        && needsHash(queueId, position)
        && !keyHashesByPosition.containsKey(position)) {
      missingTimers.addEntry(position, size, checksum, tagHash, keyHash, 0);
      selectedBytes += size;
    }
  }

  private void readHashes() {
    isReading = true;
    missingTimers.readRecords(
        context.recordReader(),
        IntStream.range(0, missingTimers.getCount()).boxed().toList(),
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf records) {
            isRecordCorrupt = false;
            isReading = false;
            for (int index = 0; index < missingTimers.getCount(); index++) {
              keyHashesByPosition.put(
                  missingTimers.getPosition(index),
                  MessageRecord.getKeyHash(records, records.readerIndex()));
              records.skipBytes(missingTimers.getSize(index));
            }
            records.release();
            context.requestPoll();
          }

          @Override
          public void onFailure(IOException failure) {
            isRecordCorrupt = failure instanceof CorruptionException;
            isReading = false;
            nextReadMs = context.clock().getMonotonicMs() + RETRY_INTERVAL_MS;
            LOGGER.warn("Timers wait for an unreadable record: {}", failure.getMessage());
          }
        });
  }
}
