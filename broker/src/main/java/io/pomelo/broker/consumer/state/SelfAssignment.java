package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** A subscription's state for consumers that divide its queues among themselves, by queue id. */
public final class SelfAssignment implements Encodable {
  /** A lock that the command at {@code renewedPosition} has acquired or renewed. */
  public record QueueLock(long holderId, int sequence, long renewedPosition) {}

  /**
   * Keeps a queue that a split has opened from being locked, while the holder of its parent's lock
   * may have buffered messages of its keys. Those lie below {@code endOffset}.
   *
   * @param parentQueueId the complement of the parent's index in its topic, once the fence {@link
   *     #isDetached}
   */
  public record SplitFence(int parentQueueId, long holderId, long endOffset) implements Encodable {
    static SplitFence decode(ByteBuf source) {
      return new SplitFence(source.readInt(), source.readLong(), source.readLong());
    }

    /**
     * Returns whether the queue or its parent has moved. Only the parent's owner then knows when
     * the fence ends. Needs format version 5.
     */
    boolean isDetached() {
      return parentQueueId < 0;
    }

    /** Returns the {@code QueueMetadata.index} of a detached fence's parent. */
    int getParentIndex() {
      return ~parentQueueId;
    }

    SplitFence withParentIndex(int parentIndex) {
      return withParentId(~parentIndex);
    }

    SplitFence withParentId(int queueId) {
      return new SplitFence(queueId, holderId, endOffset);
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeInt(parentQueueId).writeLong(holderId).writeLong(endOffset);
    }
  }

  private final Int2ObjectHashMap<QueueLock> locksByQueueId;

  /** Empty below format version 4. It has its own checkpoint section, and is not copied. */
  private final Map<Integer, SplitFence> fencesByQueueId = new TreeMap<>();

  /** The queues in which no consumer has chosen a start offset yet. Their watermark is 0. */
  private final IntHashSet unstartedQueueIds = new IntHashSet();

  /**
   * The queues whose progress an operator has changed, and in which no consumer has started since.
   */
  private final IntHashSet resetQueueIds = new IntHashSet();

  /** Written only at format version 3. It has its own checkpoint section, and is not copied. */
  private final Map<Integer, ResetConfirmations> confirmationsByQueueId = new TreeMap<>();

  /** Empty below format version 4. It has its own checkpoint section, and is not copied. */
  private final Map<Integer, ProgressChange> changesByQueueId = new TreeMap<>();

  /** Empty below format version 4. It has its own checkpoint section, and is not copied. */
  private final Map<Integer, RecentSeek> seeksByQueueId = new TreeMap<>();

  /** The consumers that are connected to this node. It is neither replicated nor checkpointed. */
  private int memberCount;

  SelfAssignment() {
    locksByQueueId = new Int2ObjectHashMap<>();
  }

  SelfAssignment(SelfAssignment original) {
    locksByQueueId = new Int2ObjectHashMap<>(original.locksByQueueId);
    unstartedQueueIds.addAll(original.unstartedQueueIds);
    resetQueueIds.addAll(original.resetQueueIds);
  }

  /** Returns whether a checkpoint needs nothing of this, as with only native consumers. */
  boolean isEmpty() {
    return locksByQueueId.isEmpty()
        && fencesByQueueId.isEmpty()
        && unstartedQueueIds.isEmpty()
        && resetQueueIds.isEmpty()
        && confirmationsByQueueId.isEmpty()
        && changesByQueueId.isEmpty()
        && seeksByQueueId.isEmpty();
  }

  void restoreState(ByteBuf source) {
    for (int queueId : Wire.readList(source, Wire::readVarInt)) {
      locksByQueueId.put(
          queueId, new QueueLock(source.readLong(), source.readInt(), source.readLong()));
    }
    unstartedQueueIds.addAll(Wire.readList(source, Wire::readVarInt));
    resetQueueIds.addAll(Wire.readList(source, Wire::readVarInt));
  }

  /** Sorts the queues, so that equal states have equal checkpoints. */
  @Override
  public void encode(ByteBuf target) {
    Set<Integer> lockedQueueIds = new TreeSet<>(locksByQueueId.keySet());
    Wire.writeList(target, lockedQueueIds, Wire::writeVarInt);
    for (int queueId : lockedQueueIds) {
      QueueLock lock = Objects.requireNonNull(locksByQueueId.get(queueId));
      target.writeLong(lock.holderId()).writeInt(lock.sequence()).writeLong(lock.renewedPosition());
    }
    Wire.writeList(target, new TreeSet<>(unstartedQueueIds), Wire::writeVarInt);
    Wire.writeList(target, new TreeSet<>(resetQueueIds), Wire::writeVarInt);
  }

  /** Returns the queue's lock, unless it was last renewed at or below {@code expiredPosition}. */
  public @Nullable QueueLock findLock(int queueId, long expiredPosition) {
    QueueLock lock = locksByQueueId.get(queueId);
    return lock != null && lock.renewedPosition() > expiredPosition ? lock : null;
  }

  public boolean hasLocks(long expiredPosition) {
    return locksByQueueId.values().stream()
        .anyMatch(lock -> lock.renewedPosition() > expiredPosition);
  }

  public void setLock(int queueId, QueueLock lock) {
    locksByQueueId.put(queueId, lock);
  }

  public void removeLock(int queueId) {
    locksByQueueId.remove(queueId);
  }

  public int getMemberCount() {
    return memberCount;
  }

  public void setMemberCount(int memberCount) {
    this.memberCount = memberCount;
  }

  /** Returns the mutable map, which may include fences that have ended. */
  public Map<Integer, SplitFence> getFencesByQueueId() {
    return fencesByQueueId;
  }

  /** Gives a queue that a split has opened at {@code splitOffset} the state of its parent. */
  void copyToChild(int parentId, int childId, long splitOffset, long expiredPosition) {
    if (isUnstarted(parentId)) {
      markUnstarted(childId);
    }
    ProgressChange change = findChange(parentId);
    if (change != null) {
      setChange(childId, change);
    }
    QueueLock lock = findLock(parentId, expiredPosition);
    SplitFence fence =
        lock == null
            ? fencesByQueueId.get(parentId)
            : new SplitFence(parentId, lock.holderId(), splitOffset);
    if (fence != null) {
      fencesByQueueId.put(childId, fence);
    }
  }

  void removeQueue(int queueId) {
    fencesByQueueId.remove(queueId);
    removeLock(queueId);
    markStarted(queueId);
    seeksByQueueId.remove(queueId);
    changesByQueueId.remove(queueId);
    confirmationsByQueueId.remove(queueId);
  }

  /** Returns the mutable map, which has no queue that {@linkplain #isReset is reset}. */
  public Map<Integer, ResetConfirmations> getConfirmationsByQueueId() {
    return confirmationsByQueueId;
  }

  public boolean requiresConfirmation(int queueId) {
    return findChange(queueId) != null;
  }

  /** Returns the queue's last change, which may date from an earlier format version. */
  public @Nullable ProgressChange findChange(int queueId) {
    ProgressChange change = changesByQueueId.get(queueId);
    if (change != null) {
      return change;
    }
    if (isReset(queueId)) {
      return ProgressChange.UNSPECIFIED;
    }
    ResetConfirmations confirmations = confirmationsByQueueId.get(queueId);
    return confirmations == null ? null : ProgressChange.ofConfirmations(confirmations);
  }

  /** Needs format version 4. */
  public void setChange(int queueId, ProgressChange change) {
    markReset(queueId);
    if (change.isConfirmed()) {
      markStarted(queueId);
    }
    changesByQueueId.put(queueId, change);
  }

  Map<Integer, ProgressChange> getChangesByQueueId() {
    return Collections.unmodifiableMap(changesByQueueId);
  }

  public @Nullable RecentSeek findSeek(int queueId) {
    return seeksByQueueId.get(queueId);
  }

  /** Needs format version 4. */
  public void setSeek(int queueId, @Nullable RecentSeek seek) {
    seeksByQueueId.compute(queueId, (_, _) -> seek);
  }

  Map<Integer, RecentSeek> getSeeksByQueueId() {
    return Collections.unmodifiableMap(seeksByQueueId);
  }

  public boolean isUnstarted(int queueId) {
    return unstartedQueueIds.contains(queueId);
  }

  public boolean isReset(int queueId) {
    return resetQueueIds.contains(queueId);
  }

  public void markUnstarted(int queueId) {
    unstartedQueueIds.add(queueId);
  }

  /** Records a {@link ProgressChange#UNSPECIFIED} change, in any format version. */
  public void markReset(int queueId) {
    changesByQueueId.remove(queueId);
    unstartedQueueIds.remove(queueId);
    resetQueueIds.add(queueId);
    confirmationsByQueueId.remove(queueId);
  }

  public void markStarted(int queueId) {
    unstartedQueueIds.remove(queueId);
    resetQueueIds.remove(queueId);
  }
}
