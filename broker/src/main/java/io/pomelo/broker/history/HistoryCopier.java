package io.pomelo.broker.history;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.history.SharedHistory;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.IndexPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the remote prefixes into this group's log, oldest message first, for one term of the
 * leader. It is background work: it has a rate limit, and yields to everything else.
 */
final class HistoryCopier {
  static final int MAX_BYTES_PER_SECOND = 32 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryCopier.class);
  private static final int LANE_COUNT = 4;

  /** A larger command would delay the sends behind it. */
  private static final int PAGE_BYTES = 256 << 10;

  /** The cost of an offset without a message: its index entry. */
  private static final int OFFSET_BYTES = 40;

  /**
   * A group that stays busy for longer copies at a lower rate, or its source could never be
   * removed.
   */
  private static final long MAX_YIELD_MS = 30_000;

  private static final int BUSY_BYTES_PER_SECOND = MAX_BYTES_PER_SECOND / 8;

  private static final long RETRY_INTERVAL_MS = 500;

  /** Each check of history that stays in its source can cost a request to the object store. */
  private static final long LOSS_CHECK_INTERVAL_MS = 5000;

  private static final long MAX_APPLY_LAG_BYTES = 4 << 20;
  private static final int NO_GROUP = -1;

  private final BrokerContext context;
  private final QueueTable queues;
  private final PageReader reader;
  private final HistoryClient client;
  private final BooleanSupplier isShortOfSpace;
  private final BooleanSupplier isBusy;
  private final BooleanSupplier hasArchive;
  private final List<Lane> lanes = new ArrayList<>();

  /** The sources that have lost the end of their history. Only a copy of the rest logs that gap. */
  private final Set<HistorySource> truncatedSources = new HashSet<>();

  /** A loss is rarely that of one queue, so this many checks follow it without a pause. */
  private int urgentCheckCount;

  private int lastQueueId = QueueTable.NO_QUEUE;
  private long nextReadNanos;
  private long lastPollMs;

  /** For how long the group has been too busy for the copy. A stall of this node does not count. */
  private long yieldedMs;

  private boolean isClosed;

  HistoryCopier(
      BrokerContext context,
      QueueTable queues,
      PageReader reader,
      BooleanSupplier isShortOfSpace,
      BooleanSupplier isBusy,
      BooleanSupplier hasArchive) {
    this.hasArchive = hasArchive;
    this.context = context;
    this.queues = queues;
    this.reader = reader;
    client = new HistoryClient(context, queues::getMetadata);
    this.isShortOfSpace = isShortOfSpace;
    this.isBusy = isBusy;
    lastPollMs = context.clock().getMonotonicMs();
    nextReadNanos = context.clock().getMonotonicNanos();
    for (int count = 0; count < LANE_COUNT; count++) {
      lanes.add(new Lane());
    }
  }

  void poll() {
    if (queues.getIndexStore().listRemoteQueueIds().isEmpty()) {
      yieldedMs = 0;
      truncatedSources.clear();
      return;
    }
    long nowMs = context.clock().getMonotonicMs();
    yieldedMs =
        isBusy.getAsBoolean() ? yieldedMs + Math.min(nowMs - lastPollMs, RETRY_INTERVAL_MS) : 0;
    lastPollMs = nowMs;
    lanes.forEach(Lane::poll);
  }

  void close() {
    isClosed = true;
  }

  /** A paused copier only looks for history that its source has lost. */
  private boolean isPaused() {
    return isShortOfSpace.getAsBoolean() || (isBusy.getAsBoolean() && yieldedMs < MAX_YIELD_MS);
  }

  /**
   * With an object store, history takes no disk space in its source. It is copied only when a group
   * through which it is read is being removed, or its source has lost a part of it.
   */
  private boolean staysInSource(int queueId, HistorySource source) {
    TopicMetadata topic = queues.findTopic(queueId);
    QueueMetadata queue =
        topic == null || !hasArchive.getAsBoolean()
            ? null
            : topic.findQueue(context.groupId(), queueId);
    if (queue == null || truncatedSources.contains(source)) {
      return false;
    }
    Topology topology = queues.getMetadata().getTopology();
    Shard shard = queues.getMetadata().getShards().findShard(queue.shardId());
    return topology.findGroup(source.groupId()) != null
        && Stream.concat(
                Stream.of(source.groupId()),
                shard == null ? Stream.empty() : shard.formerGroupIds().stream())
            .map(topology::findGroup)
            .allMatch(group -> group == null || group.isActive());
  }

  /** Returns whether the next offsets are from before the split that has opened the queue. */
  private boolean mayShareIndex(int queueId, IndexPart.Remote remote) {
    return context.log().getFormatVersion() >= FormatVersion.V5
        && remote.startOffset() < queues.getEpochs().getAncestry(queueId).inheritedEndOffset();
  }

  /** Takes the queues in turn, so that an unavailable source delays no other. */
  private int selectQueue() {
    // Given-up queues have negative ids. Their owners copy through them.
    NavigableSet<Integer> queueIds = queues.getIndexStore().listRemoteQueueIds().tailSet(0, true);
    for (NavigableSet<Integer> candidates :
        List.of(queueIds.tailSet(Math.max(0, lastQueueId + 1), true), queueIds)) {
      for (int queueId : candidates) {
        if (queues.findTopic(queueId) != null
            && lanes.stream().noneMatch(lane -> lane.queueId == queueId)) {
          lastQueueId = queueId;
          return queueId;
        }
      }
    }
    return QueueTable.NO_QUEUE;
  }

  /** Copies one queue, with one page in flight. */
  private final class Lane {
    private int queueId = QueueTable.NO_QUEUE;
    private boolean isReading;
    private boolean isCheckingOnly;
    private long commandPosition;
    private long retryAtMs = Long.MIN_VALUE;

    /** The source of the last page, if that may be one of several queues. */
    private int sharedGroupId = NO_GROUP;

    void poll() {
      if (hasPageInFlight()
          || context.clock().getMonotonicMs() < retryAtMs
          || context.clock().getMonotonicNanos() - nextReadNanos < 0
          || context.log().getApplyLagBytes() > MAX_APPLY_LAG_BYTES) {
        return;
      }
      if (queues.getIndexStore().getLayout(queueId).findRemotePart() == null) {
        queueId = QueueTable.NO_QUEUE;
        queueId = selectQueue();
      }
      IndexPart.Remote remote = queues.getIndexStore().getLayout(queueId).findRemotePart();
      if (remote == null) {
        pauseLane();
        return;
      }
      isCheckingOnly = staysInSource(queueId, remote.source());
      if (isCheckingOnly) {
        checkLastOffset(remote);
      } else if (isPaused() || !mayShareIndex(queueId, remote)) {
        readPage(remote);
      } else if (lanes.stream()
          // Otherwise two lanes would copy the same page for two siblings.
          .noneMatch(
              lane -> lane.sharedGroupId == remote.source().groupId() && lane.hasPageInFlight())) {
        readSharedPage(remote);
      }
    }

    private boolean hasPageInFlight() {
      return isReading || context.dispatcher().getCommandPosition() < commandPosition;
    }

    private void checkLastOffset(IndexPart.Remote remote) {
      isReading = true;
      sharedGroupId = NO_GROUP;
      IndexEntries entry = new IndexEntries(1);
      entry.reset(remote.endOffset() - 1);
      client.readEntries(
          remote.source(),
          1,
          /* needsRoutingHashes= */ false,
          entry,
          () -> readPage(remote),
          failure -> {
            isReading = false;
            if (failure instanceof HistoryLostException) {
              truncatedSources.add(remote.source());
              urgentCheckCount = queues.getIndexStore().listRemoteQueueIds().size();
              context.requestPoll();
            } else {
              pauseLane();
            }
          });
    }

    private void readSharedPage(IndexPart.Remote remote) {
      isReading = true;
      sharedGroupId = remote.source().groupId();
      boolean isSplit = SharedCopy.isSplitHere(queues.getIndexStore().getLayout(queueId), remote);
      client.readSharedHistory(
          remote.source(),
          new SharedHistory.Query(remote.startOffset(), PAGE_BYTES, isSplit),
          history -> proposeSharedPage(remote, history),
          _ -> {
            isReading = false;
            pauseLane();
          });
    }

    private void proposeSharedPage(IndexPart.Remote remote, SharedHistory history) {
      isReading = false;
      IndexPart.Remote current = queues.getIndexStore().getLayout(queueId).findRemotePart();
      if (isClosed
          || !context.log().isLeader()
          || current == null
          || !current.source().equals(remote.source())) {
        pauseLane();
        return;
      }
      SharedCopy copy =
          SharedCopy.findCopy(
              queues,
              context.groupId(),
              queueId,
              history,
              id -> !staysInSource(id, remote.source()));
      if (copy == null) {
        readPage(current);
      } else if (history.page().endOffset() <= current.startOffset()) {
        pauseLane();
      } else if (copy.findLaggingQueueId() != QueueTable.NO_QUEUE) {
        queueId = copy.findLaggingQueueId();
        context.requestPoll();
      } else {
        proposeCommand(CommandType.IMPORT_SHARED_HISTORY, history.page(), copy.createCommand());
      }
    }

    private void pauseLane() {
      queueId = QueueTable.NO_QUEUE;
      if (isCheckingOnly && urgentCheckCount > 0) {
        urgentCheckCount--;
        return;
      }
      retryAtMs =
          context.clock().getMonotonicMs()
              + (isCheckingOnly ? LOSS_CHECK_INTERVAL_MS : RETRY_INTERVAL_MS);
    }

    private void readPage(IndexPart.Remote remote) {
      isReading = true;
      sharedGroupId = NO_GROUP;
      reader.readPage(
          queueId,
          new OffsetRange(remote.startOffset(), remote.endOffset()),
          queueId,
          isCheckingOnly || isPaused() ? 0 : PAGE_BYTES,
          new PageReader.Callback() {
            @Override
            public void onPage(MessagePage page) {
              proposePage(remote, page);
            }

            @Override
            public void onFailure(IOException failure) {
              long endOffset =
                  failure instanceof HistoryLostException lost
                      ? Math.clamp(lost.getEndOffset(), remote.startOffset(), remote.endOffset())
                      : remote.startOffset();
              proposePage(remote, MessagePage.ofMissingRange(remote.startOffset(), endOffset));
              if (queueId != QueueTable.NO_QUEUE) {
                LOGGER.warn(
                    "The offsets {} to {} of queue id {} are lost: {}",
                    remote.startOffset(),
                    endOffset,
                    queueId,
                    failure.getMessage());
              }
            }
          });
    }

    private void proposePage(IndexPart.Remote remote, MessagePage page) {
      isReading = false;
      IndexPart.Remote current = queues.getIndexStore().getLayout(queueId).findRemotePart();
      if (isClosed
          || !context.log().isLeader()
          || current == null
          || page.endOffset() <= current.startOffset()) {
        pauseLane();
        return;
      }
      int targetQueueId = queueId;
      proposeCommand(
          CommandType.IMPORT_HISTORY,
          page,
          target -> {
            remote.source().encode(target.writeInt(targetQueueId));
            page.encode(target);
          });
    }

    private void proposeCommand(int type, MessagePage page, Encodable body) {
      long byteCount =
          page.getByteCount() + (page.endOffset() - page.retainedOffset()) * OFFSET_BYTES;
      long nowNanos = context.clock().getMonotonicNanos();
      nextReadNanos =
          (nextReadNanos - nowNanos > 0 ? nextReadNanos : nowNanos)
              + byteCount
                  * 1_000_000_000
                  / (isBusy.getAsBoolean() ? BUSY_BYTES_PER_SECOND : MAX_BYTES_PER_SECOND);
      commandPosition = context.proposer().proposeCommand(type, body);
    }
  }
}
