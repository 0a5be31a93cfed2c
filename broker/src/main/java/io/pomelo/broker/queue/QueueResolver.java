package io.pomelo.broker.queue;

import io.pomelo.broker.core.Dispatcher;

/** Maps the queue that a record names to the queue that owns it now, across splits and merges. */
public final class QueueResolver {
  private final Dispatcher dispatcher;
  private final QueueTable queues;
  private final QueueLineages lineages;
  private final RelocatedRecords relocations;

  QueueResolver(
      Dispatcher dispatcher,
      QueueTable queues,
      QueueLineages lineages,
      RelocatedRecords relocations) {
    this.dispatcher = dispatcher;
    this.queues = queues;
    this.lineages = lineages;
    this.relocations = relocations;
  }

  /**
   * Returns the queue, which may be hidden, that owns the record at {@code position} now, or {@link
   * QueueTable#NO_QUEUE}. {@code keyHash} must be whole if {@link #isSplit}.
   */
  public int resolveQueue(int namedQueueId, long position, long keyHash) {
    return resolveQueue(namedQueueId, position, keyHash, /* isTimer= */ false);
  }

  private int resolveQueue(int namedQueueId, long position, long keyHash, boolean isTimer) {
    QueueLineages.Member member =
        lineages.findMember(namedQueueId, relocations.getQueuePosition(position));
    if (member != null) {
      QueueLineages.Member owner = member.findOwner(keyHash);
      if (owner == null) {
        return QueueTable.NO_QUEUE;
      }
      Redirection redirection = owner.getRedirection();
      return redirection != null && (isTimer || redirection.isComplete())
          ? resolveQueue(redirection.findTargetId(keyHash), redirection.position(), keyHash)
          : owner.getQueueId();
    }
    // A record of the current command cannot precede its queue, which saves a cache miss.
    return (position >= dispatcher.getCommandPosition() && queues.findTopic(namedQueueId) != null)
            || queues.findTopic(namedQueueId, position) != null
        ? namedQueueId
        : QueueTable.NO_QUEUE;
  }

  /** Like {@link #resolveQueue}, for a timer that fires. It follows an unfinished merge too. */
  public int resolveTimerQueue(int namedQueueId, long position, long keyHash) {
    return resolveQueue(namedQueueId, position, keyHash, /* isTimer= */ true);
  }

  /** Returns whether the owner of the record at {@code position} depends on its key. */
  public boolean isSplit(int namedQueueId, long position) {
    return lineages.findMember(namedQueueId, relocations.getQueuePosition(position)) != null;
  }

  /** Returns whether any queue of this group is the result of a split here. */
  public boolean hasSplitQueues() {
    return !lineages.isEmpty();
  }

  /** Returns whether an existing queue has given a key to a child that has left this group. */
  public boolean hasKeyMoved(int queueId, long keyHash) {
    QueueLineages.Member member = lineages.findMember(queueId, dispatcher.getCommandPosition());
    return member != null && member.findOwner(keyHash) == null;
  }

  /** Returns the first queue of the lineage of a record that is being applied. */
  int getRootQueueId(int queueId) {
    QueueLineages.Member member = lineages.findLastMember(queueId);
    // A refused record may name a queue that has left, with a key that has stayed.
    return member != null && queues.findTopic(queueId) == null
        ? member.getRootQueueId()
        : getRootQueueId(queueId, dispatcher.getCommandPosition());
  }

  int getRootQueueId(int queueId, long position) {
    QueueLineages.Member member =
        lineages.findMember(queueId, relocations.getQueuePosition(position));
    return member == null ? queueId : member.getRootQueueId();
  }

  /**
   * As the other overload, for a held record, which takes the lineage that its key is merged into.
   */
  int getRootQueueId(int queueId, long position, long keyHash) {
    QueueLineages.Member member =
        lineages.findMember(queueId, relocations.getQueuePosition(position));
    if (member == null) {
      return queueId;
    }
    QueueLineages.Member owner = member.findOwner(keyHash);
    Redirection redirection = owner == null ? null : owner.getRedirection();
    return redirection == null
        ? member.getRootQueueId()
        : getRootQueueId(redirection.findTargetId(keyHash), redirection.position());
  }
}
