package io.pomelo.broker.consumer.delivery;

import io.pomelo.protocol.frame.ClientConnection;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The open streams of a replica, and the round-robin order of those that have work. */
final class StreamTable {
  /** Bounds the delay that delivery adds to replication, at a fraction of a millisecond. */
  private static final int POLL_BYTES = 1 << 20;

  /**
   * Bounds the frames that apply fills between two rounds, which no connection accounts for yet.
   */
  private static final int NEW_RECORD_BYTES_PER_ROUND = 8 << 20;

  private final CursorIndex cursorIndex;
  private final StreamSlots slots = new StreamSlots();
  private final Set<DeliveryStream> streams = new LinkedHashSet<>();
  private final Long2ObjectHashMap<DeliveryStream> streamsByMembershipId =
      new Long2ObjectHashMap<>();
  private final Map<ClientConnection, Map<Integer, DeliveryStream>> streamsByConnection =
      new HashMap<>();
  private final ArrayDeque<DeliveryStream> runnableStreams = new ArrayDeque<>();
  private final RoundPacer pacer;
  private boolean isRoundUnfinished;
  private int newRecordBytes;

  StreamTable(CursorIndex cursorIndex, RoundPacer pacer) {
    this.pacer = pacer;
    this.cursorIndex = cursorIndex;
  }

  StreamSlots getSlots() {
    return slots;
  }

  CursorIndex getCursorIndex() {
    return cursorIndex;
  }

  /** Returns a view, during whose iteration no stream may close. */
  Collection<DeliveryStream> getStreams() {
    return streams;
  }

  /** Returns a copy, so that the caller may close streams while it iterates. */
  List<DeliveryStream> listStreams() {
    return List.copyOf(streams);
  }

  @Nullable DeliveryStream findStream(long membershipId) {
    return streamsByMembershipId.get(membershipId);
  }

  @Nullable DeliveryStream findStream(ClientConnection connection, int streamId) {
    return streamsByConnection.getOrDefault(connection, Map.of()).get(streamId);
  }

  void addStream(DeliveryStream stream) {
    StreamOutput output = stream.getOutput();
    stream.setSlot(slots.allocateSlot(stream));
    streams.add(stream);
    streamsByMembershipId.put(stream.getMembershipId(), stream);
    streamsByConnection
        .computeIfAbsent(output.getConnection(), _ -> new HashMap<>())
        .put(output.getStreamId(), stream);
  }

  void removeStream(DeliveryStream stream) {
    StreamOutput output = stream.getOutput();
    slots.releaseSlot(stream.getSlot());
    streams.remove(stream);
    streamsByMembershipId.remove(stream.getMembershipId());
    Objects.requireNonNull(streamsByConnection.get(output.getConnection()))
        .remove(output.getStreamId());
  }

  void removeConnection(ClientConnection connection) {
    List.copyOf(streamsByConnection.getOrDefault(connection, Map.of()).values())
        .forEach(DeliveryStream::close);
    streamsByConnection.remove(connection);
  }

  int getNewRecordBytes() {
    return newRecordBytes;
  }

  void recordNewRecord(int size) {
    newRecordBytes -= size;
    pacer.onRecordAdded();
    if (newRecordBytes < NEW_RECORD_BYTES_PER_ROUND / 2) {
      pacer.onFrameFull();
    }
  }

  RoundPacer getPacer() {
    return pacer;
  }

  void enqueueStream(DeliveryStream stream) {
    runnableStreams.add(stream);
  }

  /** Runs turns up to the limit for one poll, and returns whether it stopped at that limit. */
  boolean serveStreams(CachedReader cachedReader, long applyLagBytes, long nowNanos) {
    if (!isRoundUnfinished && !pacer.tryStartRound(runnableStreams.size(), nowNanos)) {
      return false;
    }
    isRoundUnfinished = continueRound(cachedReader, applyLagBytes);
    if (!isRoundUnfinished) {
      newRecordBytes = NEW_RECORD_BYTES_PER_ROUND;
    }
    return isRoundUnfinished;
  }

  private boolean continueRound(CachedReader cachedReader, long applyLagBytes) {
    // A replica that is behind applies more in each poll, and delivery must keep up with that.
    long pollEnd =
        cachedReader.getProcessedBytes() + POLL_BYTES + Math.min(applyLagBytes, POLL_BYTES);
    int consecutiveBlockedCount = 0;
    while (consecutiveBlockedCount < runnableStreams.size()) {
      if (cachedReader.getProcessedBytes() >= pollEnd) {
        return true;
      }
      DeliveryStream stream = runnableStreams.remove();
      if (stream.isBlocked()) {
        stream.skipTurn();
        runnableStreams.add(stream);
        consecutiveBlockedCount++;
      } else {
        stream.serveReadyQueues(cachedReader);
        consecutiveBlockedCount = 0;
      }
    }
    return false;
  }
}
