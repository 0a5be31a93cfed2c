package io.pomelo.broker.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.RemoteHistory;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.history.FindHistoryOffsetRequest;
import io.pomelo.protocol.history.HistoryIndex;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.history.ReadHistoryIndexRequest;
import io.pomelo.protocol.history.ReadHistoryMessagesRequest;
import io.pomelo.protocol.history.SharedHistory;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Reads the remote prefixes that other broker groups hold, from their leaders. */
public final class HistoryClient implements RemoteHistory {
  /** Allows for the scattered reads of one page from a busy disk. */
  static final long TIMEOUT_MS = 4000;

  private final BrokerContext context;
  private final Supplier<ClusterMetadata> metadata;
  private final Map<Integer, AdaptivePageLimit> pageLimitsByGroupId = new HashMap<>();

  public HistoryClient(BrokerContext context, Supplier<ClusterMetadata> metadata) {
    this.context = context;
    this.metadata = metadata;
  }

  @Override
  public void readEntries(
      HistorySource source,
      int maxCount,
      boolean needsRoutingHashes,
      IndexEntries target,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    int count = Math.min(maxCount, Math.min(target.getCapacity(), MessagePage.MAX_OFFSET_COUNT));
    sendRequest(
        source,
        FrameType.READ_HISTORY_INDEX,
        new ReadHistoryIndexRequest(source, target.getFirstOffset(), count, needsRoutingHashes),
        body -> {
          HistoryIndex index = HistoryIndex.decode(body);
          if (index.isLost()) {
            onFailure.accept(new HistoryLostException(source, index.firstOffset()));
            return;
          }
          target.reset(index.firstOffset());
          for (HistoryIndex.Entry entry : index.entries()) {
            target.addEntry(
                0,
                entry.size(),
                entry.checksum(),
                entry.tagHash(),
                entry.keyHash(),
                IndexEntries.toImportedAttribute(0, entry.mayBeLate()));
          }
          onSuccess.run();
        },
        onFailure);
  }

  @Override
  public void readRecords(
      HistorySource source, List<Long> offsets, int targetQueueId, ReadCallback callback) {
    if (offsets.isEmpty()) {
      context.executors().replica().execute(() -> callback.onRead(Unpooled.EMPTY_BUFFER));
    } else {
      new RecordRead(source, offsets, targetQueueId, callback).requestRest();
    }
  }

  @Override
  public void findOffset(
      HistorySource source, long timeMs, LongConsumer onFound, Consumer<IOException> onFailure) {
    sendRequest(
        source,
        FrameType.FIND_HISTORY_OFFSET,
        new FindHistoryOffsetRequest(source, timeMs),
        body -> onFound.accept(body.readLong()),
        onFailure);
  }

  /** Passes {@link SharedHistory#NONE} also for a source that is removed, or of release 0.4.0. */
  void readSharedHistory(
      HistorySource source,
      SharedHistory.Query query,
      Consumer<SharedHistory> onRead,
      Consumer<IOException> onFailure) {
    SharedHistory.Query limitedQuery =
        new SharedHistory.Query(
            query.offset(), getPageLimit(source).limitSize(query.maxBytes()), query.isSplit());
    sendRequest(
        source,
        FrameType.READ_HISTORY_MESSAGES,
        new ReadHistoryMessagesRequest(source, 0, List.of(), limitedQuery),
        body -> {
          SharedHistory history = SharedHistory.decode(body);
          if (isIntact(history.page())) {
            onRead.accept(history);
          } else {
            onFailure.accept(createFailure(source, "a record's checksum does not match"));
          }
        },
        failure -> {
          if (failure instanceof HistoryLostException
              || (failure.getCause() instanceof PomeloException refusal
                  && (refusal.getErrorCode() == ErrorCode.INVALID_ARGUMENT
                      || refusal.getErrorCode() == ErrorCode.MESSAGE_NOT_FOUND))) {
            onRead.accept(SharedHistory.NONE);
          } else {
            onFailure.accept(failure);
          }
        });
  }

  private static boolean isIntact(MessagePage page) {
    List<Integer> indexes = new ArrayList<>();
    page.visitMessages((_, index) -> indexes.add(index));
    ByteBuf records = page.messages();
    return indexes.stream()
        .allMatch(
            index -> MessageRecord.isIntact(records, index, MessageRecord.getSize(records, index)));
  }

  private void sendRequest(
      HistorySource source,
      FrameType type,
      Encodable body,
      Consumer<ByteBuf> onResponse,
      Consumer<IOException> onFailure) {
    if (metadata.get().getTopology().findGroup(source.groupId()) == null) {
      // Only an abandonment removes a group that has history.
      context
          .executors()
          .replica()
          .execute(() -> onFailure.accept(new HistoryLostException(source, Long.MAX_VALUE)));
      return;
    }
    NodeRequestSender.Callback callback =
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf response) {
            onResponse.accept(response);
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            IOException failure = createFailure(source, errorCode + ": " + error.message());
            failure.initCause(new PomeloException(errorCode, error.message()));
            onFailure.accept(failure);
          }
        };
    context
        .peers()
        .sendToLeader(
            source.groupId(),
            type,
            body,
            TIMEOUT_MS,
            type == FrameType.READ_HISTORY_MESSAGES
                ? getPageLimit(source).measureRequest(callback)
                : callback);
  }

  private AdaptivePageLimit getPageLimit(HistorySource source) {
    return pageLimitsByGroupId.computeIfAbsent(
        source.groupId(), _ -> new AdaptivePageLimit(context.clock()));
  }

  private static UnavailableException createFailure(HistorySource source, String cause) {
    return new UnavailableException(
        "the history of queue %d is in broker group %d, which is unavailable (%s)"
            .formatted(source.id().queueIndex(), source.groupId(), cause));
  }

  /** A page ends where the source's entries change their store, so a read can take several. */
  private final class RecordRead {
    private final HistorySource source;
    private final List<Long> offsets;
    private final int targetQueueId;
    private final ReadCallback callback;
    private final ByteBuf records = Unpooled.buffer();
    private int recordCount;

    RecordRead(HistorySource source, List<Long> offsets, int targetQueueId, ReadCallback callback) {
      this.source = source;
      this.offsets = offsets;
      this.targetQueueId = targetQueueId;
      this.callback = callback;
    }

    void requestRest() {
      int maxCount = getPageLimit(source).limitSize(MessagePage.MAX_OFFSET_COUNT);
      int endIndex = Math.min(offsets.size(), recordCount + maxCount);
      sendRequest(
          source,
          FrameType.READ_HISTORY_MESSAGES,
          new ReadHistoryMessagesRequest(
              source, targetQueueId, offsets.subList(recordCount, endIndex), null),
          body -> addPage(MessagePage.decode(body)),
          callback::onFailure);
    }

    private void addPage(MessagePage page) {
      int previousCount = recordCount;
      page.visitMessages(
          (offset, index) -> {
            int size = MessageRecord.getSize(page.messages(), index);
            if (recordCount < offsets.size()
                && offset == offsets.get(recordCount)
                && MessageRecord.isIntact(page.messages(), index, size)) {
              records.writeBytes(page.messages(), index, size);
              recordCount++;
            }
          });
      if (recordCount == offsets.size()) {
        callback.onRead(records);
      } else if (recordCount > previousCount) {
        requestRest();
      } else {
        callback.onFailure(createFailure(source, "it lacks offset " + offsets.get(recordCount)));
      }
    }
  }
}
