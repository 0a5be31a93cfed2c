package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.schedule.StoredTimer;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Bounds the timers that firing has passed after their queue had left this group. Their history
 * says FIRED, although this group did not publish them. This is replicated state.
 */
final class DroppedTimers implements Encodable {
  /** Far longer than a drained bucket's history. */
  private static final long RETENTION_MS = Duration.ofDays(1).toMillis();

  /** The parts of a split queue leave in different moves, so each has bounds of its own. */
  private record Key(int queueId, long ownershipVersion) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return queueId == other.queueId
          ? Long.compare(ownershipVersion, other.ownershipVersion)
          : Integer.compare(queueId, other.queueId);
    }
  }

  private record Bounds(long minHash, long maxHash, long minDueMs, long lastDropMs) {
    Bounds includeBounds(Bounds other) {
      return new Bounds(
          Math.min(minHash, other.minHash),
          Math.max(maxHash, other.maxHash),
          Math.min(minDueMs, other.minDueMs),
          Math.max(lastDropMs, other.lastDropMs));
    }
  }

  private final NavigableMap<Key, Bounds> boundsByKey = new TreeMap<>();
  private long lastExpiryVersion;

  void restoreState(ByteBuf source) {
    lastExpiryVersion = source.readLong();
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      boundsByKey.put(
          new Key(Wire.readVarInt(source), source.readLong()),
          new Bounds(source.readLong(), source.readLong(), source.readLong(), source.readLong()));
    }
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target.writeLong(lastExpiryVersion), boundsByKey.size());
    boundsByKey.forEach(
        (key, bounds) -> {
          Wire.writeVarInt(target, key.queueId());
          target
              .writeLong(key.ownershipVersion())
              .writeLong(bounds.minHash())
              .writeLong(bounds.maxHash())
              .writeLong(bounds.minDueMs())
              .writeLong(bounds.lastDropMs());
        });
  }

  boolean isEmpty() {
    return boundsByKey.isEmpty();
  }

  /** Adds a timer. The first one of each {@code ownershipVersion} removes the expired bounds. */
  void addTimer(int queueId, long keyHash, long dueMs, long ownershipVersion, long nowMs) {
    if (ownershipVersion != lastExpiryVersion) {
      lastExpiryVersion = ownershipVersion;
      boundsByKey.values().removeIf(bounds -> bounds.lastDropMs() < nowMs - RETENTION_MS);
    }
    long hash = KeyHash.getRoutingHash(keyHash);
    boundsByKey.merge(
        new Key(queueId, ownershipVersion),
        new Bounds(hash, hash, dueMs, nowMs),
        Bounds::includeBounds);
  }

  /** Returns false only if {@code timer} was not added. */
  boolean mayContainTimer(StoredTimer timer) {
    long hash = KeyHash.getRoutingHash(timer.keyHash());
    return boundsByKey
        .subMap(new Key(timer.queueId(), Long.MIN_VALUE), new Key(timer.queueId(), Long.MAX_VALUE))
        .values()
        .stream()
        .anyMatch(
            bounds ->
                hash >= bounds.minHash()
                    && hash <= bounds.maxHash()
                    && timer.dueMs() >= bounds.minDueMs());
  }
}
