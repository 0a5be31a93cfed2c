package io.pomelo.broker.core;

import org.agrona.collections.IntHashSet;

/**
 * The queues of the one shard that this group may be handing over. The handover takes effect only
 * if their state has not changed since the freeze, so a change ends the freeze.
 */
public final class ShardFreeze {
  /** Replicated; empty unless a shard is frozen. */
  private IntHashSet queueIds = new IntHashSet();

  private boolean isFrozen;

  /** Local to the leader: it has proposed a freeze that it has not applied. */
  private boolean isProposed;

  /** Returns whether the leader must delay commands that could change a frozen shard. */
  public boolean isActive() {
    return isFrozen || isProposed;
  }

  /** Returns the replicated state, on which apply may depend. */
  public boolean isFrozen() {
    return isFrozen;
  }

  /** Returns whether {@code queueId} belongs to the frozen shard. Apply may depend on it. */
  public boolean isFrozen(int queueId) {
    return isFrozen && queueIds.contains(queueId);
  }

  /** Thaws, during apply, the frozen shard if it has {@code queueId}. */
  public void recordChange(int queueId) {
    if (isFrozen(queueId)) {
      thawShard();
    }
  }

  public void setProposed(boolean isProposed) {
    this.isProposed = isProposed;
  }

  /** Freezes {@code queueIds}, during apply. */
  public void freezeShard(IntHashSet queueIds) {
    this.queueIds = queueIds;
    isFrozen = true;
  }

  /** Ends the freeze, if there is one, during apply. */
  public void thawShard() {
    if (isFrozen) {
      queueIds = new IntHashSet();
      isFrozen = false;
    }
  }
}
