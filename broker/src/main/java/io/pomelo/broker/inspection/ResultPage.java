package io.pomelo.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Collects the candidates of one FIND_MESSAGES request, reads their records and answers it. */
final class ResultPage {
  private static final int MAX_CANDIDATES = 1024;

  /** Applies to the records that are read, and separately to the deliveries in the response. */
  private static final int MAX_BYTES = 1 << 20;

  private static final int ESTIMATED_DELIVERY_BYTES = 256;

  private final Request request;
  private final FindMessagesRequest find;
  private final RecordReader recordReader;
  private final RecordIds recordIds;
  private final ConsumerService consumers;
  private final Runnable completionListener;
  private final List<SearchCandidate> candidates = new ArrayList<>();

  /** The record positions of the candidates that match whatever their time is. */
  private final LongHashSet latePositions = new LongHashSet();

  private int expectedCount;
  private int recordBytes;

  ResultPage(
      Request request,
      FindMessagesRequest find,
      RecordReader recordReader,
      RecordIds recordIds,
      ConsumerService consumers,
      Runnable completionListener) {
    this.request = request;
    this.find = find;
    this.recordReader = recordReader;
    this.recordIds = recordIds;
    this.consumers = consumers;
    this.completionListener = completionListener;
  }

  int getMaxCount() {
    return Math.clamp(find.maxCount(), 1, MAX_CANDIDATES);
  }

  boolean isFull() {
    return expectedCount >= getMaxCount()
        || candidates.size() == MAX_CANDIDATES
        || recordBytes >= MAX_BYTES;
  }

  void addCandidate(SearchCandidate candidate) {
    addUncountedCandidate(candidate);
    expectedCount++;
  }

  /** Adds a candidate that became visible in the filter's time range. */
  void addLateCandidate(SearchCandidate candidate) {
    addCandidate(candidate);
    latePositions.add(candidate.position());
  }

  /**
   * Adds a candidate whose time may well be too early, so it does not count toward the page size.
   */
  void addUncountedCandidate(SearchCandidate candidate) {
    candidates.add(candidate);
    recordBytes += candidate.size();
  }

  /**
   * Answers the request. {@code next} follows all candidates, and is null at the end of the source.
   */
  void sendPage(@Nullable Cursor next) {
    if (candidates.isEmpty()) {
      sendResponse(new Page<>(List.of(), next));
      return;
    }
    recordReader.readRecords(
        candidates.stream().mapToLong(SearchCandidate::position).toArray(),
        candidates.stream().mapToInt(SearchCandidate::size).toArray(),
        candidates.stream().mapToInt(SearchCandidate::checksum).toArray(),
        candidates.size(),
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf records) {
            try {
              sendResponse(selectMessages(records, next));
            } finally {
              records.release();
            }
          }

          @Override
          public void onFailure(IOException failure) {
            // Compaction drops the record of a cancelled timer before a purge drops its reference.
            if (failure instanceof LogRangeException
                && candidates.removeIf(candidate -> candidate.state() == MessageState.CANCELLED)) {
              sendPage(next);
            } else {
              sendFailure(failure);
            }
          }
        });
  }

  void sendFailure(IOException failure) {
    completionListener.run();
    // A record that expired during the search is no candidate when the client retries.
    request.sendError(
        failure instanceof LogRangeException
            ? ErrorCode.REPLICA_UNAVAILABLE
            : ErrorCode.STORAGE_FAILURE,
        String.valueOf(failure.getMessage()));
  }

  private void sendResponse(Page<FoundMessage> page) {
    completionListener.run();
    request.sendResponse(page);
  }

  private Page<FoundMessage> selectMessages(ByteBuf records, @Nullable Cursor next) {
    List<FoundMessage> messages = new ArrayList<>();
    int deliveryBytes = 0;
    int index = records.readerIndex();
    for (SearchCandidate candidate : candidates) {
      if (messages.size() == getMaxCount() || deliveryBytes >= MAX_BYTES) {
        return new Page<>(messages, candidate.cursor());
      }
      // The time range of a search by position only selects the timer bucket.
      if (find.filter().position() != MessageFilter.ANY
          || latePositions.contains(candidate.position())
          || find.filter().matchesTime(MessageFilter.getTimeMs(records, index))) {
        messages.add(describeMessage(candidate, records, index));
        deliveryBytes += messages.getLast().deliveries().size() * ESTIMATED_DELIVERY_BYTES;
      }
      index += candidate.size();
    }
    return new Page<>(messages, next);
  }

  private FoundMessage describeMessage(SearchCandidate candidate, ByteBuf records, int index) {
    int omittedBytes =
        Math.max(0, MessageRecord.getBodyLength(records, index) - find.maxBodyBytes());
    long id = recordIds.toId(candidate.position());
    return new FoundMessage(
        candidate.state(),
        id,
        candidate.offset(),
        recordIds.toId(candidate.transactionPosition()),
        candidate.state() == MessageState.VISIBLE
            ? consumers.listDeliveries(
                find.queueId(),
                candidate.offset(),
                id,
                request.connection().getPrincipal(),
                find.consumerGroup())
            : List.of(),
        ByteBufUtil.getBytes(records, index, candidate.size() - omittedBytes));
  }
}
