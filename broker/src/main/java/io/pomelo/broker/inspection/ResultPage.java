package io.pomelo.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.MovedTransaction;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.storage.archive.Block;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.RemoteIndex;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
  private final QueueTable queues;
  private final ConsumerService consumers;
  private final SearchLayoutCheck layoutCheck;
  private final Runnable completionListener;
  private final List<SearchCandidate> candidates = new ArrayList<>();
  private final Set<MovedTransaction> movedTransactions = new LinkedHashSet<>();

  /** The offsets of the candidates that match whatever their time is. */
  private final LongHashSet lateOffsets = new LongHashSet();

  /** The holder of all candidates' records, or null if they are here. */
  private @Nullable HistorySource remoteSource;

  /** Likewise, if they are archived. */
  private @Nullable Block block;

  private int expectedCount;
  private int recordBytes;

  ResultPage(
      Request request,
      FindMessagesRequest find,
      BrokerContext context,
      QueueTable queues,
      ConsumerService consumers,
      SearchLayoutCheck layoutCheck,
      Runnable completionListener) {
    this.layoutCheck = layoutCheck;
    this.request = request;
    this.find = find;
    this.queues = queues;
    recordReader = context.recordReader();
    recordIds = context.recordIds();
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

  /**
   * Returns false if the page has candidates whose records are elsewhere than those of {@code
   * entries}.
   */
  boolean trySelectSource(IndexEntries entries) {
    if (candidates.isEmpty()) {
      remoteSource = entries.findRemoteSource();
      block = entries.findBlock();
    }
    return Objects.equals(entries.findRemoteSource(), remoteSource)
        && Objects.equals(entries.findBlock(), block);
  }

  void addCandidate(SearchCandidate candidate) {
    addUncountedCandidate(candidate);
    expectedCount++;
  }

  /** Adds a candidate that became visible in the filter's time range. */
  void addLateCandidate(SearchCandidate candidate) {
    addCandidate(candidate);
    lateOffsets.add(candidate.offset());
  }

  /**
   * Adds a candidate whose time may well be too early, so it does not count toward the page size.
   */
  void addUncountedCandidate(SearchCandidate candidate) {
    candidates.add(candidate);
    recordBytes += candidate.size();
    GlobalRecordId originalId = layoutCheck.findOriginalId(candidate.transactionPosition());
    if (originalId != null) {
      movedTransactions.add(
          new MovedTransaction(recordIds.toId(candidate.transactionPosition()), originalId));
    }
  }

  /**
   * Answers the request. {@code next} follows all candidates, and is null at the end of the source.
   */
  void sendPage(@Nullable Cursor next) {
    if (candidates.isEmpty()) {
      sendResponse(new Page<>(List.of(), next));
      return;
    }
    ReadCallback callback =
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
        };
    if (block != null) {
      callback.onRead(
          block.copyRecords(candidates.stream().mapToLong(SearchCandidate::position).toArray()));
    } else if (remoteSource == null) {
      recordReader.readRecords(
          candidates.stream().mapToLong(SearchCandidate::position).toArray(),
          candidates.stream().mapToInt(SearchCandidate::size).toArray(),
          candidates.stream().mapToInt(SearchCandidate::checksum).toArray(),
          candidates.size(),
          callback);
    } else {
      List<Long> offsets = candidates.stream().map(SearchCandidate::offset).toList();
      queues.getRemoteHistory().readRecords(remoteSource, offsets, find.queueId(), callback);
    }
  }

  void sendFailure(IOException failure) {
    // A record that expired during the search is no candidate when the client retries.
    sendError(
        failure instanceof LogRangeException || failure instanceof RemoteIndex.UnavailableException
            ? ErrorCode.REPLICA_UNAVAILABLE
            : ErrorCode.STORAGE_FAILURE,
        String.valueOf(failure.getMessage()));
  }

  void sendError(ErrorCode errorCode, String message) {
    completionListener.run();
    request.sendError(errorCode, message);
  }

  private void sendResponse(Page<FoundMessage> page) {
    completionListener.run();
    request.runOrRefuse(
        () -> {
          layoutCheck.checkLayout(find);
          request.sendResponse(
              target -> {
                page.encode(target);
                if (!movedTransactions.isEmpty()) {
                  Wire.writeList(target, List.copyOf(movedTransactions));
                }
              });
        });
  }

  private Page<FoundMessage> selectMessages(ByteBuf records, @Nullable Cursor next) {
    List<FoundMessage> messages = new ArrayList<>();
    int deliveryBytes = 0;
    int index = records.readerIndex();
    for (SearchCandidate candidate : candidates) {
      if (messages.size() == getMaxCount() || deliveryBytes >= MAX_BYTES) {
        return new Page<>(messages, candidate.cursor());
      }
      int queueId = findQueue(candidate, records, index);
      // The time range of a search by position only selects the timer bucket.
      if (queues.findTopic(queueId) != null
          && (find.filter().position() != MessageFilter.ANY
              || lateOffsets.contains(candidate.offset())
              || find.filter().matchesTime(MessageFilter.getTimeMs(records, index)))) {
        messages.add(describeMessage(candidate, queueId, records, index));
        deliveryBytes += messages.getLast().deliveries().size() * ESTIMATED_DELIVERY_BYTES;
      }
      index += MessageRecord.getSize(records, index);
    }
    return new Page<>(messages, next);
  }

  private int findQueue(SearchCandidate candidate, ByteBuf records, int index) {
    return candidate.state() == MessageState.VISIBLE
        ? find.queueId()
        : queues
            .getResolver()
            .resolveQueue(
                MessageRecord.getQueueId(records, index),
                candidate.position(),
                MessageRecord.getKeyHash(records, index));
  }

  private FoundMessage describeMessage(
      SearchCandidate candidate, int queueId, ByteBuf records, int index) {
    ByteBuf record = records.slice(index, MessageRecord.getSize(records, index));
    if (MessageRecord.getQueueId(record, 0) != queueId) {
      record = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(record));
      MessageRecord.setQueueId(record, 0, queueId);
    }
    int omittedBytes =
        Math.max(0, MessageRecord.getBodyLength(records, index) - find.maxBodyBytes());
    long id =
        remoteSource == null
            ? recordIds.toId(candidate.position())
            : Objects.requireNonNull(RecordOrigin.findOrigin(record, 0)).recordId();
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
        ByteBufUtil.getBytes(record, 0, record.readableBytes() - omittedBytes));
  }
}
