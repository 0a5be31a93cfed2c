package io.pomelo.broker.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.move.ImportCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.IntHashSet;

/** The replicated state of one move on its target. */
final class ShardImport implements Encodable {

  private static final int PART_BYTES = 64;
  private static final long NO_NEAR_TIMERS = Long.MAX_VALUE;

  private ImportCursor cursor = ImportCursor.NONE;
  private boolean isReady;

  /** The hidden queues whose offsets are the source's. Each other one is copied from the start. */
  private final IntHashSet startedQueueIds = new IntHashSet();

  /** The latest horizon, and the due time of each timer that this group has fired or dropped. */
  private long minHorizonMs;

  /** Where the timers of the current freeze begin. */
  private long nearPosition = NO_NEAR_TIMERS;

  /** Whether a timer was dropped that the source will not fire or send again in this freeze. */
  private boolean hasLostTimer;

  private final Map<String, List<byte[]>> partsByParticipant = new TreeMap<>();
  private long copiedBytes;

  static ShardImport decode(ByteBuf source) {
    ShardImport state = new ShardImport();
    state.cursor = ImportCursor.decode(source);
    state.isReady = source.readBoolean();
    state.startedQueueIds.addAll(Wire.readList(source, Wire::readVarInt));
    state.minHorizonMs = source.readLong();
    state.nearPosition = source.readLong();
    state.hasLostTimer = source.readBoolean();
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      state.partsByParticipant.put(
          Wire.readString(source), new ArrayList<>(Wire.readList(source, Wire::readBytes)));
    }
    state.copiedBytes = source.readLong();
    return state;
  }

  @Override
  public void encode(ByteBuf target) {
    cursor.encode(target);
    Wire.writeList(target.writeBoolean(isReady), new TreeSet<>(startedQueueIds), Wire::writeVarInt);
    target.writeLong(minHorizonMs).writeLong(nearPosition).writeBoolean(hasLostTimer);
    Wire.writeVarInt(target, partsByParticipant.size());
    partsByParticipant.forEach(
        (participant, parts) -> {
          Wire.writeString(target, participant);
          Wire.writeList(target, parts, Wire::writeBytes);
        });
    target.writeLong(copiedBytes);
  }

  ImportCursor getCursor() {
    return cursor;
  }

  void setCursor(ImportCursor cursor) {
    this.cursor = cursor;
  }

  boolean isReady() {
    return isReady;
  }

  void markReady() {
    isReady = true;
  }

  long getMinHorizonMs() {
    return minHorizonMs;
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  void addCopiedBytes(long byteCount) {
    copiedBytes += byteCount;
  }

  /** Omits the started queues, which firing changes: each counts as a hidden queue. */
  long getMemoryBytes() {
    return partsByParticipant.values().stream()
        .flatMap(List::stream)
        .mapToLong(part -> PART_BYTES + part.length)
        .sum();
  }

  boolean isQueueStarted(int queueId) {
    return startedQueueIds.contains(queueId);
  }

  void startQueue(int queueId) {
    startedQueueIds.add(queueId);
  }

  /** Forgets all that was copied. */
  void restartCopy() {
    startedQueueIds.clear();
    copiedBytes = 0;
  }

  /**
   * Records that the timers from {@code position} replace those that are due by {@code horizonMs}.
   */
  void beginNearTimers(long position, long horizonMs) {
    hasLostTimer = minHorizonMs > horizonMs;
    minHorizonMs = Math.max(minHorizonMs, horizonMs);
    nearPosition = position;
  }

  /** Returns whether the hidden queues have each pending timer of the frozen shard. */
  boolean hasAllTimers() {
    return nearPosition != NO_NEAR_TIMERS && !hasLostTimer;
  }

  /** Records that a timer of a hidden queue is due, and returns whether it is to be published. */
  boolean fireTimer(int queueId, long dueMs) {
    minHorizonMs = Math.max(minHorizonMs, dueMs);
    if (isReady) {
      // After a thaw, the source gives this offset to another message.
      startedQueueIds.remove(queueId);
    } else {
      hasLostTimer = nearPosition != NO_NEAR_TIMERS;
    }
    return isReady;
  }

  List<byte[]> listParts(String participant) {
    return partsByParticipant.getOrDefault(participant, List.of());
  }

  void addPart(String participant, byte[] part) {
    partsByParticipant.computeIfAbsent(participant, _ -> new ArrayList<>()).add(part);
  }

  /** Forgets what belongs to the current freeze. */
  void endFreeze() {
    cursor = cursor.withoutFreeze();
    isReady = false;
    nearPosition = NO_NEAR_TIMERS;
    hasLostTimer = false;
    partsByParticipant.clear();
  }
}
