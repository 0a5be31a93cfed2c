package io.pomelo.broker.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.log.ReferenceChecksum;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Imports the messages of moved queues, and runs the copy and the release of their history. */
public final class HistoryService implements BrokerComponent {
  private static final long DISCARD_INTERVAL_MS = 1000;

  private final BrokerContext context;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final PageReader reader;
  private final HistoryRelease release;
  private final NeededHistoryServer neededHistory;
  private final BooleanSupplier isShortOfSpace;
  private final BooleanSupplier isBusy;
  private final BooleanSupplier hasArchive;
  private final LongSupplier lowestPendingPosition;
  private long nextDiscardMs = Long.MIN_VALUE;

  /** Present while this replica leads. */
  private @Nullable HistoryCopier copier;

  /**
   * @param isBusy whether the group lacks the time for background work
   * @param hasArchive whether the cluster keeps history in an object store
   * @param lowestPendingPosition a lower bound of the positions of timers and held messages
   */
  public HistoryService(
      BrokerContext context,
      QueueTable queues,
      BooleanSupplier isShortOfSpace,
      BooleanSupplier isBusy,
      BooleanSupplier hasArchive,
      LongSupplier lowestPendingPosition) {
    this.context = context;
    this.queues = queues;
    this.isShortOfSpace = isShortOfSpace;
    this.isBusy = isBusy;
    this.hasArchive = hasArchive;
    this.lowestPendingPosition = lowestPendingPosition;
    indexStore = queues.getIndexStore();
    reader = new PageReader(context, queues);
    release = new HistoryRelease(context, queues, isShortOfSpace);
    neededHistory = new NeededHistoryServer(context, queues);
    new HistoryServer(queues, reader).registerHandlers(context.dispatcher());
    context.dispatcher().registerCommandHandler(CommandType.IMPORT_HISTORY, this::applyImport);
  }

  public PageReader getReader() {
    return reader;
  }

  /**
   * Appends, during apply, the {@link MessagePage} at the reader index of {@code source} to a
   * hidden queue, and consumes it. Returns false if it does not start at the queue's end. The queue
   * table must have capacity.
   *
   * @param position the log position of the page's first byte
   */
  public boolean importPage(int queueId, ByteBuf source, long position) {
    MessagePage page = MessagePage.decode(source);
    if (!queues.getMoves().isHidden(queueId)
        || page.startOffset() != indexStore.getEndOffset(queueId)) {
      return false;
    }
    if (page.retainedOffset() > page.startOffset()) {
      queues.getMoves().resetHiddenQueue(queueId, page.retainedOffset(), page.retainedOffset());
    }
    importMessages(queueId, page, page.retainedOffset(), position);
    return true;
  }

  /**
   * Lets the original id of an imported timer or held message find its record, which is at {@code
   * index} of {@code buffer} and at log {@code position}. It runs during apply.
   */
  public void addOrigin(ByteBuf buffer, int index, long position) {
    addOrigin(buffer, index, position, /* isPending= */ true);
  }

  @Override
  public void poll() {
    if (copier != null) {
      copier.poll();
    }
    release.poll();
    neededHistory.poll();
    long nowMs = context.clock().getMonotonicMs();
    if (nowMs >= nextDiscardMs) {
      nextDiscardMs = nowMs + DISCARD_INTERVAL_MS;
      indexStore
          .getOrigins()
          .discardBefore(queues.getLowestUnarchivedPosition(), lowestPendingPosition.getAsLong());
    }
  }

  @Override
  public void onLeadershipGained() {
    copier = new HistoryCopier(context, queues, reader, isShortOfSpace, isBusy, hasArchive);
  }

  @Override
  public void onLeadershipLost() {
    if (copier != null) {
      copier.close();
      copier = null;
    }
  }

  /** The start of the remote prefix may have expired since the page was read. */
  private boolean applyImport(Command command) {
    if (!queues.hasCapacity()) {
      return false;
    }
    ByteBuf body = command.body().slice();
    int queueId = body.readInt();
    HistorySource source = HistorySource.decode(body);
    long position = command.position() + body.readerIndex();
    MessagePage page = MessagePage.decode(body);
    IndexPart.Remote remote = indexStore.getLayout(queueId).findRemotePart();
    if (remote != null
        && remote.source().equals(source)
        && page.startOffset() <= remote.startOffset()
        && page.endOffset() > remote.startOffset()) {
      importMessages(
          queueId, page, Math.max(remote.startOffset(), page.retainedOffset()), position);
    }
    return true;
  }

  private void importMessages(int queueId, MessagePage page, long startOffset, long pagePosition) {
    IndexEntries entries = new IndexEntries((int) (page.endOffset() - startOffset));
    entries.reset(startOffset);
    ByteBuf messages = page.messages();
    page.visitMessages(
        (offset, index) -> {
          if (offset < startOffset) {
            return;
          }
          entries.addAbsentEntries(offset);
          long position = pagePosition + MessagePage.HEADER_SIZE + index;
          long visibleAtMs =
              addOrigin(messages, index, position, /* isPending= */ false).visibleAtMs();
          entries.addEntry(
              position,
              MessageRecord.getSize(messages, index),
              ReferenceChecksum.of(messages, index),
              MessageRecord.getTagHash(messages, index),
              MessageRecord.getKeyHash(messages, index),
              IndexEntries.toImportedAttribute(
                  visibleAtMs,
                  MessageRecord.hasFlag(messages, index, MessageRecord.FLAG_TRANSACTIONAL)
                      || MessageRecord.getDeliverAtMs(messages, index) != MessageRecord.NOT_DELAYED
                      || visibleAtMs - MessageFilter.getTimeMs(messages, index)
                          > MessageFilter.MAX_SEND_MS));
        });
    entries.addAbsentEntries(page.endOffset());
    queues.getMoves().importEntries(queueId, entries);
  }

  private RecordOrigin addOrigin(ByteBuf buffer, int index, long position, boolean isPending) {
    RecordOrigin origin = Objects.requireNonNull(RecordOrigin.findOrigin(buffer, index));
    indexStore
        .getOrigins()
        .addRecord(origin, position, MessageRecord.getSize(buffer, index), isPending);
    return origin;
  }
}
