package io.pomelo.broker.queue;

import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.PrefixScale;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What merges do to this group's queues. A merge gives the messages of <i>source</i> queues to
 * <i>targets</i>, each of which gets a new prefix in place of its old entries. All changes run
 * during apply.
 */
public final class QueueMerges {
  private static final int NO_TOPIC = -1;

  /** The ids that a queue's records can name, none of them below {@code openedPosition}. */
  record NamedQueues(List<Integer> queueIds, long openedPosition) {}

  private final Dispatcher dispatcher;
  private final QueueTable queues;
  private final QueueLineages lineages;

  /** Follows from the replicated state of the running merge, which restores it. */
  private int copyingTopicId = NO_TOPIC;

  private long finishedCount;

  QueueMerges(Dispatcher dispatcher, QueueTable queues, QueueLineages lineages) {
    this.dispatcher = dispatcher;
    this.queues = queues;
    this.lineages = lineages;
  }

  /** Returns whether the index store has the future prefix of a target under {@code layoutId}. */
  public static boolean isStaged(int layoutId) {
    return layoutId < Integer.MIN_VALUE / 2;
  }

  /** Returns a local count of the merges that have moved references to records. */
  public long getFinishedCount() {
    return finishedCount;
  }

  /**
   * Makes the timers of an existing queue fire into the {@code owners} of its hashes, which are in
   * hash order, and gives its held messages their order keys. The keys of an owner in another group
   * have no queue.
   */
  public void redirectQueue(QueueMetadata source, List<QueueMetadata> owners) {
    putRedirection(
        source,
        new Redirection(
            dispatcher.getCommandPosition(),
            source.hashRange(),
            owners.stream()
                .map(
                    owner ->
                        new Redirection.Target(
                            owner.groupId() == source.groupId()
                                ? owner.queueId()
                                : QueueTable.NO_QUEUE,
                            owner.hashRange().start()))
                .toList(),
            /* isComplete= */ false));
  }

  public boolean isRedirected(int queueId) {
    return findRedirection(queueId) != null;
  }

  /** Returns whether an existing queue has given all its messages to its targets. */
  public boolean isMerged(int queueId) {
    Redirection redirection = findRedirection(queueId);
    return redirection != null && redirection.isComplete();
  }

  /** Returns the queue that gets the messages of a key from {@code queueId}, or else that id. */
  public int findTargetId(int queueId, long keyHash) {
    Redirection redirection = findRedirection(queueId);
    return redirection == null ? queueId : redirection.findTargetId(keyHash);
  }

  /** Reserves the visible positions below the current command for the targets' new prefixes. */
  public void reservePrefixPositions() {
    long position = dispatcher.getCommandPosition();
    queues
        .getTimeline()
        .addPrefix(
            Math.max(1, position - PrefixScale.MAX_STEP_COUNT),
            position,
            position,
            dispatcher.getCommandTimestampMs());
  }

  /** Keeps the topic's messages, and so their records, until {@link #endCopy}. */
  public void beginCopy(int topicId) {
    copyingTopicId = topicId;
  }

  /** Appends {@code entries} to the future prefix of {@code targetId}. */
  public void stageEntries(int targetId, IndexEntries entries) {
    queues.getIndexStore().getEditor().stageEntries(toStagedId(targetId), entries);
    queues.accountLayouts();
  }

  /** See {@link IndexEditor#replacePrefix}. */
  public void replacePrefix(
      int targetId, long keptOffset, long startOffset, long beginPosition, long beginTimestampMs) {
    queues
        .getIndexStore()
        .getEditor()
        .replacePrefix(
            targetId,
            keptOffset,
            toStagedId(targetId),
            startOffset,
            beginPosition,
            beginTimestampMs);
    queues.getInstaller().adoptMergedPrefix(targetId);
  }

  /** Keeps the log from {@code lowestRecordPosition} for the new prefixes. */
  public void retainRecords(long lowestRecordPosition) {
    queues
        .getTimeline()
        .addMessage(
            dispatcher.getCommandPosition(),
            lowestRecordPosition,
            dispatcher.getCommandTimestampMs());
    finishedCount++;
  }

  /** Empties a redirected queue, all of whose records then belong to its targets. */
  public void completeMerge(QueueMetadata source) {
    putRedirection(source, Objects.requireNonNull(findRedirection(source.queueId())).toComplete());
    queues.getInstaller().expireMergedQueue(source.queueId());
  }

  /** Discards what is still staged for {@code targetIds}, and lets messages expire again. */
  public void endCopy(List<Integer> targetIds) {
    targetIds.forEach(
        targetId -> queues.getIndexStore().getEditor().discardStagedEntries(toStagedId(targetId)));
    copyingTopicId = NO_TOPIC;
    queues.onHistoryChanged();
  }

  boolean isCopying(int topicId) {
    return topicId == copyingTopicId;
  }

  /** Returns whether all keys of an existing queue are redirected to queues of this group. */
  boolean keepsAllKeys(int queueId) {
    Redirection redirection = findRedirection(queueId);
    return redirection != null
        && redirection.targets().stream()
            .allMatch(target -> target.queueId() != QueueTable.NO_QUEUE);
  }

  boolean hasRedirections() {
    return lineages.hasRedirections();
  }

  /** Describes an existing queue: itself, its ancestors, and the sources of their merges. */
  NamedQueues findNamedQueues(int queueId) {
    QueueLineages.Member member = lineages.findMember(queueId, dispatcher.getCommandPosition());
    List<Integer> queueIds =
        new ArrayList<>(member == null ? List.of(queueId) : member.listAncestorIds());
    long openedPosition =
        member == null ? queues.getOpenedPosition(queueId) : member.getRootOpenedPosition();
    for (QueueLineages.Member source : lineages.listRedirectedMembers(queueIds)) {
      queueIds.addAll(source.listAncestorIds());
      openedPosition = Math.min(openedPosition, source.getRootOpenedPosition());
    }
    return new NamedQueues(queueIds, openedPosition);
  }

  private void putRedirection(QueueMetadata source, Redirection redirection) {
    lineages.redirectQueue(
        source,
        queues.getOpenedPosition(source.queueId()),
        dispatcher.getCommandPosition(),
        redirection);
    queues.accountLayouts();
  }

  private @Nullable Redirection findRedirection(int queueId) {
    QueueLineages.Member member = lineages.findLastMember(queueId);
    return member == null || queues.findTopic(queueId) == null || member.isClosed()
        ? null
        : member.getRedirection();
  }

  /** The ids of given-up queues descend from -2, and do not reach these. */
  private static int toStagedId(int targetId) {
    return Integer.MIN_VALUE + QueueIds.getRow(targetId);
  }
}
