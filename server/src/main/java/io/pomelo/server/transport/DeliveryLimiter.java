package io.pomelo.server.transport;

import io.pomelo.protocol.ByteBudget;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory of unsent deliveries. A drained connection is writable whatever the others
 * hold, and its next frame can have megabytes, so that memory would otherwise grow with the number
 * of connections.
 *
 * <p>Reaching the limit starts a <i>round</i>, in which each connection gets one large frame.
 * Connections that read nothing are then closed, so that they cannot stop the others. Used on the
 * replica thread, unless a method says otherwise.
 */
final class DeliveryLimiter {
  private static final int LARGE_FRAME_BYTES = 64 << 10;

  /** A round ends once memory has been free for this long, so no other connection waits for it. */
  private static final long ROUND_END_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  static final long STALL_TIMEOUT_MS = 2000;

  private final ByteBudget responseBudget;
  private final long limitBytes;
  private final Set<ChannelWriter> writers = ConcurrentHashMap.newKeySet();
  private final Set<ChannelWriter> servedWriters = ConcurrentHashMap.newKeySet();
  private volatile boolean isRoundRunning;
  private long lastFullNanos;
  private long nextStallCheckNanos = System.nanoTime();

  DeliveryLimiter(ByteBudget responseBudget, long limitBytes) {
    this.responseBudget = responseBudget;
    this.limitBytes = limitBytes;
  }

  /** Any thread may call this. */
  void addWriter(ChannelWriter writer) {
    writers.add(writer);
  }

  /** Any thread may call this. */
  void removeWriter(ChannelWriter writer) {
    writers.remove(writer);
    servedWriters.remove(writer);
  }

  /** Any thread may call this. */
  boolean isRoundRunning() {
    return isRoundRunning;
  }

  boolean hasMemory(ChannelWriter writer) {
    return !checkLimit() && !(isRoundRunning && servedWriters.contains(writer));
  }

  void recordFrame(ChannelWriter writer, int byteCount) {
    if (byteCount > LARGE_FRAME_BYTES && isRoundRunning) {
      servedWriters.add(writer);
    }
  }

  void poll() {
    if (checkLimit()) {
      if (lastFullNanos - nextStallCheckNanos >= 0) {
        nextStallCheckNanos = lastFullNanos + TimeUnit.MILLISECONDS.toNanos(STALL_TIMEOUT_MS);
        writers.forEach(ChannelWriter::closeIfStalled);
      }
    } else if (isRoundRunning && System.nanoTime() - lastFullNanos >= ROUND_END_NANOS) {
      isRoundRunning = false;
      servedWriters.clear();
    }
  }

  /** Returns whether the limit is reached, which starts or prolongs a round. */
  private boolean checkLimit() {
    boolean isFull = responseBudget.getUsedBytes() >= limitBytes;
    if (isFull) {
      isRoundRunning = true;
      lastFullNanos = System.nanoTime();
    }
    return isFull;
  }
}
