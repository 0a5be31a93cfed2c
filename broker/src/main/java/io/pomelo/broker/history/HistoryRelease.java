package io.pomelo.broker.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.GivenUpQueues.GivenUpQueue;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.history.HistoryId;
import io.pomelo.protocol.history.ListNeededHistoryRequest;
import io.pomelo.protocol.history.ListNeededHistoryRequest.NeededHistory;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.PrefixScale;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.ReadMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the history of the given-up queues. The source's leader asks each owner what it still
 * reads. Once a move is published that only shrinks, so an outdated answer releases too little.
 */
final class HistoryRelease implements BrokerComponent {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryRelease.class);
  private static final long INTERVAL_MS = 1000;

  /**
   * A source that is short of space waits this long for an owner's standby. An absent standby must
   * not fill the primary's disks.
   */
  private static final long STANDBY_TIMEOUT_MS = 15_000;

  /**
   * A round visits each given-up queue, in both groups. While rounds change nothing, as when
   * history stays in the object store, they are a millisecond for each queue apart, up to this.
   */
  private static final long MAX_IDLE_INTERVAL_MS = 30_000;

  /** Each needs a read of the index. Queues that are released whole need none. */
  private static final int MAX_PARTIAL_RELEASES = 256;

  /** The entry at {@code offset} has {@code visiblePosition}. */
  private record Release(HistoryId id, long offset, long visiblePosition) implements Encodable {
    static Release decode(ByteBuf source) {
      return new Release(
          HistoryId.decode(source), Wire.readVarLong(source), Wire.readVarLong(source));
    }

    @Override
    public void encode(ByteBuf target) {
      id.encode(target);
      Wire.writeVarLong(target, offset);
      Wire.writeVarLong(target, visiblePosition);
    }
  }

  private final BrokerContext context;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final BooleanSupplier isShortOfSpace;
  private final Set<Integer> busyGroupIds = new HashSet<>();

  /** By owner, since when the requests have failed, as they do while its standby is behind. */
  private final Map<Integer, Long> delayStartsMsByGroupId = new HashMap<>();

  private long nextRoundMs = Long.MIN_VALUE;
  private long nextIdleRoundMs = Long.MIN_VALUE;

  /** The {@link #countChanges} at the start of the last round. */
  private long changeCount = -1;

  private long releaseCount;

  HistoryRelease(BrokerContext context, QueueTable queues, BooleanSupplier isShortOfSpace) {
    this.isShortOfSpace = isShortOfSpace;
    this.context = context;
    this.queues = queues;
    indexStore = queues.getIndexStore();
    context.dispatcher().registerCommandHandler(CommandType.RELEASE_HISTORY, this::applyReleases);
  }

  @Override
  public void poll() {
    if (queues.getMoves().getGivenUpQueues().getCount() == 0
        || !context.log().isLeader()
        || context.clock().getMonotonicMs() < nextRoundMs
        || queues.getConfirmation().isPending()) {
      return;
    }
    long nowMs = context.clock().getMonotonicMs();
    nextRoundMs = nowMs + INTERVAL_MS;
    if (nowMs < nextIdleRoundMs
        && changeCount == countChanges()
        && !isShortOfSpace.getAsBoolean()) {
      return;
    }
    changeCount = countChanges();
    nextIdleRoundMs =
        nowMs + Math.min(MAX_IDLE_INTERVAL_MS, queues.getMoves().getGivenUpQueues().getCount());
    queues.getMoves().getGivenUpQueues().listQueues().stream()
        .filter(this::isPublished)
        .collect(
            Collectors.groupingBy(GivenUpQueue::ownerGroupId, TreeMap::new, Collectors.toList()))
        .forEach(this::askOwner);
  }

  /** Rises with each release, and with each version that may publish a move. */
  private long countChanges() {
    return releaseCount + queues.getMetadata().getVersion();
  }

  /** Until then, the owner may not have activated the queue, and the move can be undone. */
  private boolean isPublished(GivenUpQueue queue) {
    ClusterMetadata published = queues.getMetadata().getPublished();
    String name = Objects.requireNonNull(queues.findTopicById(queue.id().topicId())).name();
    return published.getTopic(name).findQueue(context.groupId(), queue.id().queueId()) == null
        || queues.findTopic(queue.id().queueId()) != null;
  }

  private void askOwner(int groupId, List<GivenUpQueue> givenUpQueues) {
    if (!busyGroupIds.add(groupId)) {
      return;
    }
    Round round = new Round(groupId, givenUpQueues);
    if (queues.getMetadata().getTopology().findGroup(groupId) == null) {
      round.planReleases(List.of());
      return;
    }
    context
        .peers()
        .sendToLeader(
            groupId,
            FrameType.LIST_NEEDED_HISTORY,
            new ListNeededHistoryRequest(
                context.groupId(),
                queues.getMetadata().getVersion(),
                /* awaitsStandby= */ !hasStandbyTimedOut(groupId)),
            HistoryClient.TIMEOUT_MS,
            round);
  }

  private boolean hasStandbyTimedOut(int groupId) {
    long nowMs = context.clock().getMonotonicMs();
    long delayMs = nowMs - delayStartsMsByGroupId.getOrDefault(groupId, nowMs);
    if (delayMs < STANDBY_TIMEOUT_MS || !isShortOfSpace.getAsBoolean()) {
      return false;
    }
    delayStartsMsByGroupId.remove(groupId);
    LOGGER.warn(
        "Group {} is short of disk space, and releases the acknowledged messages that group {} has"
            + " copied, although that group has not confirmed its standby's copy for {} ms. A failover loses"
            + " them until the standby has caught up",
        context.groupId(),
        groupId,
        delayMs);
    return true;
  }

  private boolean applyReleases(Command command) {
    for (Release release : Wire.readList(command.body(), Release::decode)) {
      queues.getMoves().releaseHistory(release.id(), release.offset(), release.visiblePosition());
    }
    releaseCount++;
    queues.getMoves().finishReleases();
    return true;
  }

  private final class Round implements NodeRequestSender.Callback {
    private final int groupId;
    private final List<GivenUpQueue> givenUpQueues;
    private final List<Release> releases = new ArrayList<>();
    private final Deque<Map.Entry<GivenUpQueue, Long>> partialReleases = new ArrayDeque<>();
    private final IndexEntries entry = new IndexEntries(1);

    Round(int groupId, List<GivenUpQueue> givenUpQueues) {
      this.groupId = groupId;
      this.givenUpQueues = givenUpQueues;
    }

    @Override
    public void onResponse(ByteBuf body) {
      delayStartsMsByGroupId.remove(groupId);
      planReleases(Wire.readList(body, NeededHistory::decode));
    }

    @Override
    public void onFailure(ErrorCode errorCode, ErrorResponse error) {
      delayStartsMsByGroupId.putIfAbsent(groupId, context.clock().getMonotonicMs());
      busyGroupIds.remove(groupId);
    }

    void planReleases(List<NeededHistory> neededHistories) {
      Map<HistoryId, Long> startOffsetsById =
          neededHistories.stream()
              .collect(Collectors.toMap(NeededHistory::id, NeededHistory::startOffset));
      for (GivenUpQueue queue : givenUpQueues) {
        long offset =
            queue.isAncestor()
                ? findLowestUnknownOffset(neededHistories, queue.id().topicId())
                : startOffsetsById.getOrDefault(queue.id(), Long.MAX_VALUE);
        PrefixScale prefix = indexStore.getLayout(queue.layoutId()).prefix();
        if (offset >= indexStore.getEndOffset(queue.layoutId())) {
          releases.add(new Release(queue.id(), Long.MAX_VALUE, 0));
        } else if (offset
            > Math.max(queue.releasedOffset(), indexStore.getStartOffset(queue.layoutId()))) {
          if (prefix != null && offset < prefix.endOffset()) {
            releases.add(new Release(queue.id(), offset, prefix.toPosition(offset)));
          } else if (partialReleases.size() < MAX_PARTIAL_RELEASES) {
            partialReleases.add(Map.entry(queue, offset));
          }
        }
      }
      findNextPosition();
    }

    /** Returns the first offset that the owner needs of a queue that only an ancestor can serve. */
    private long findLowestUnknownOffset(List<NeededHistory> neededHistories, int topicId) {
      return neededHistories.stream()
          .filter(
              needed ->
                  needed.id().topicId() == topicId
                      && queues.getMoves().getGivenUpQueues().findQueue(needed.id()) == null)
          .mapToLong(NeededHistory::startOffset)
          .min()
          .orElse(Long.MAX_VALUE);
    }

    private void findNextPosition() {
      Map.Entry<GivenUpQueue, Long> partial = partialReleases.poll();
      if (partial == null) {
        busyGroupIds.remove(groupId);
        if (!releases.isEmpty() && context.log().isLeader()) {
          context
              .proposer()
              .proposeCommand(
                  CommandType.RELEASE_HISTORY, target -> Wire.writeList(target, releases));
        }
        return;
      }
      indexStore.readEntries(
          partial.getKey().layoutId(),
          partial.getValue(),
          1,
          ReadMode.LOCAL,
          entry,
          () -> {
            long position = entry.getCount() == 0 ? 0 : entry.getVisiblePosition(0);
            releases.add(new Release(partial.getKey().id(), partial.getValue(), position));
            findNextPosition();
          },
          // A later round tries again.
          _ -> findNextPosition());
    }
  }
}
