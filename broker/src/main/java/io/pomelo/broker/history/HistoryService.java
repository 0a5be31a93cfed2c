package io.pomelo.broker.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.history.SharedPage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.storage.index.IndexEditor.SharedImport;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.log.ReferenceChecksum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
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
  private final LostMoveRecovery recovery;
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
    recovery = new LostMoveRecovery(context, queues);
    new RetainedHistoryServer(context, queues, recovery).registerHandler();
    new HistoryServer(queues, reader).registerHandlers(context.dispatcher());
    context.dispatcher().registerCommandHandler(CommandType.IMPORT_HISTORY, this::applyImport);
    context
        .dispatcher()
        .registerCommandHandler(CommandType.IMPORT_SHARED_HISTORY, this::applySharedImport);
  }

  public LostMoveRecovery getRecovery() {
    return recovery;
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

  /** Like {@link #importPage}, for a {@link SharedPage} of hidden queues. */
  public boolean importSharedPage(ByteBuf source, long position) {
    SharedPage shared = SharedPage.decode(source);
    List<SharedImport> imports = new ArrayList<>();
    for (SharedPage.Member member : shared.members()) {
      HashRange range = queues.getMoves().findHiddenRange(member.queueId());
      if (range == null || member.startOffset() != indexStore.getEndOffset(member.queueId())) {
        return false;
      }
      imports.add(
          new SharedImport(member.queueId(), range, member.startOffset(), member.endOffset()));
    }
    importSharedMessages(imports, shared.page(), position);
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
    recovery.poll();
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
  public void collectHealthIssues(List<HealthIssue> issues) {
    recovery.collectHealthIssues(issues);
  }

  @Override
  public void onLeadershipLost() {
    recovery.onLeadershipLost();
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

  /** Like {@link #applyImport} for each member. */
  private boolean applySharedImport(Command command) {
    if (!queues.hasCapacity()) {
      return false;
    }
    ByteBuf body = command.body().slice();
    SharedPage shared = SharedPage.decode(body);
    Iterator<HistorySource> sources = Wire.readList(body, HistorySource::decode).iterator();
    List<SharedImport> imports = new ArrayList<>();
    for (SharedPage.Member member : shared.members()) {
      HistorySource source = sources.next();
      IndexPart.Remote remote = indexStore.getLayout(member.queueId()).findRemotePart();
      if (remote != null
          && remote.source().equals(source)
          && member.containsOffset(remote.startOffset())) {
        imports.add(
            new SharedImport(
                member.queueId(), source.hashRange(), remote.startOffset(), member.endOffset()));
      }
    }
    importSharedMessages(imports, shared.page(), command.position());
    return true;
  }

  private void importSharedMessages(
      List<SharedImport> imports, MessagePage page, long pagePosition) {
    if (imports.isEmpty()) {
      return;
    }
    Map<Integer, Long> startOffsetsByQueueId =
        imports.stream()
            .collect(Collectors.toMap(SharedImport::queueId, SharedImport::startOffset));
    long startOffset =
        Math.max(page.retainedOffset(), Collections.min(startOffsetsByQueueId.values()));
    long endOffset = imports.stream().mapToLong(SharedImport::endOffset).max().orElseThrow();
    queues
        .getMoves()
        .importSharedEntries(
            imports,
            createEntries(
                page,
                startOffset,
                Math.max(startOffset, endOffset),
                pagePosition,
                queueId -> startOffsetsByQueueId.getOrDefault(queueId, Long.MAX_VALUE)));
  }

  private void importMessages(int queueId, MessagePage page, long startOffset, long pagePosition) {
    queues
        .getMoves()
        .importEntries(
            queueId,
            createEntries(page, startOffset, page.endOffset(), pagePosition, _ -> startOffset));
  }

  /** {@code startOffsets} returns the first imported offset of the queue that a record names. */
  private IndexEntries createEntries(
      MessagePage page,
      long startOffset,
      long endOffset,
      long pagePosition,
      IntToLongFunction startOffsets) {
    IndexEntries entries = new IndexEntries((int) (endOffset - startOffset));
    entries.reset(startOffset);
    ByteBuf messages = page.messages();
    page.visitMessages(
        (offset, index) -> {
          if (offset < startOffsets.applyAsLong(MessageRecord.getQueueId(messages, index))) {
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
    entries.addAbsentEntries(endOffset);
    return entries;
  }

  private RecordOrigin addOrigin(ByteBuf buffer, int index, long position, boolean isPending) {
    RecordOrigin origin = Objects.requireNonNull(RecordOrigin.findOrigin(buffer, index));
    indexStore
        .getOrigins()
        .addRecord(origin, position, MessageRecord.getSize(buffer, index), isPending);
    return origin;
  }
}
