package io.pomelo.broker.producer.attempt;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.producer.SendAttempt.Timing;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The latest born times of clients and of their keys, which show that a client has moved on from an
 * attempt.
 */
final class AttemptOrder {
  private static final int MAX_ENTRIES = 16_384;

  /**
   * Bounds the refusals of a client without request ids that sets its clock back and reconnects.
   */
  private static final long CLIENT_RETENTION_MS = 120_000;

  /** Concurrent untracked calls of one key that overtake each other by less cause no refusals. */
  private static final int MIN_TIMEOUT_MS = 100;

  /**
   * A retry has only the rest of its call's timeout, and can fail in the millisecond of its start.
   * The request ids then show the order.
   */
  private static final int NO_TIMEOUT_MS = -1;

  private record LatestAttempt(Timing timing, long bornAtMs, long storedAtMs) implements Encodable {
    static LatestAttempt decode(ByteBuf source) {
      return new LatestAttempt(Timing.decode(source), source.readLong(), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      timing.encode(target);
      target.writeLong(bornAtMs).writeLong(storedAtMs);
    }
  }

  /** The least recently active client is the first. */
  private final SequencedMap<Long, LatestAttempt> attemptsByClientId = new LinkedHashMap<>();

  /** A table of its own, so that a client's many keys evict no other client. */
  private final SequencedMap<Long, LatestAttempt> attemptsByOrderScopeId = new LinkedHashMap<>();

  /** Stands for all evicted order scopes of a client. It is empty below format version 4. */
  private final SequencedMap<Long, LatestAttempt> evictedScopesByClientId = new LinkedHashMap<>();

  /**
   * The pairs of a connection and an order scope whose latest attempt was overtaken, the oldest
   * first. It is empty below format version 5.
   */
  private final SequencedSet<Long> overtakenPipelineIds = new LinkedHashSet<>();

  /**
   * Returns whether a send is stored that the client started after the attempt's timeout. The same
   * connection or a higher request id shows that the client has set its clock back instead.
   */
  boolean isOvertaken(SendAttempt attempt, long timestampMs) {
    Timing timing = attempt.timing();
    if (timing == null) {
      return false;
    }
    LatestAttempt current = new LatestAttempt(timing, attempt.bornAtMs(), timestampMs);
    if (isOvertakenBy(current, attemptsByClientId.get(timing.clientId()), timing.timeoutMs())) {
      return true;
    }
    if (timing.orderScopeId() == Timing.NO_ORDER_SCOPE
        || attempt.tracking() == SendAttempt.Tracking.VERIFIED) {
      return false;
    }
    if (attempt.tracking() == SendAttempt.Tracking.PIPELINED
        && overtakenPipelineIds.contains(computePipelineId(timing))) {
      return true;
    }
    LatestAttempt latest = attemptsByOrderScopeId.get(timing.orderScopeId());
    return attempt.isTracked()
        ? isOvertakenBy(current, latest, NO_TIMEOUT_MS)
            || isOvertakenBy(current, evictedScopesByClientId.get(timing.clientId()), NO_TIMEOUT_MS)
        : isOvertakenBy(current, latest, MIN_TIMEOUT_MS);
  }

  private static boolean isOvertakenBy(
      LatestAttempt attempt, @Nullable LatestAttempt latest, int timeoutMs) {
    return latest != null
        && attempt.storedAtMs() - latest.storedAtMs() < CLIENT_RETENTION_MS
        && latest.bornAtMs() - attempt.bornAtMs() > timeoutMs
        && attempt.timing().connectionId() != latest.timing().connectionId()
        && attempt.timing().requestId() - latest.timing().requestId() <= 0;
  }

  void addOvertakenAttempt(SendAttempt attempt) {
    if (attempt.isVerifiable() && attempt.getOrderScopeId() != Timing.NO_ORDER_SCOPE) {
      addOvertakenPipeline(computePipelineId(Objects.requireNonNull(attempt.timing())));
    }
  }

  private void addOvertakenPipeline(long pipelineId) {
    overtakenPipelineIds.addLast(pipelineId);
    if (overtakenPipelineIds.size() > MAX_ENTRIES) {
      overtakenPipelineIds.removeFirst();
    }
  }

  /** An order scope's id is a hash, so sums with the small connection ids rarely collide. */
  private static long computePipelineId(Timing timing) {
    return timing.orderScopeId() + timing.connectionId();
  }

  void addAttempt(SendAttempt attempt, long timestampMs) {
    Timing timing = attempt.timing();
    if (timing == null) {
      return;
    }
    LatestAttempt current = new LatestAttempt(timing, attempt.bornAtMs(), timestampMs);
    updateLatestAttempt(attemptsByClientId, timing.clientId(), current);
    if (timing.orderScopeId() != Timing.NO_ORDER_SCOPE) {
      if (!overtakenPipelineIds.isEmpty()) {
        overtakenPipelineIds.remove(computePipelineId(timing));
      }
      LatestAttempt evicted =
          updateLatestAttempt(attemptsByOrderScopeId, timing.orderScopeId(), current);
      if (evicted != null && attempt.isTracked()) {
        updateLatestAttempt(evictedScopesByClientId, evicted.timing().clientId(), evicted);
      }
    }
  }

  boolean isEmpty() {
    return attemptsByClientId.isEmpty();
  }

  /** Captures the two tables that format version 3 has. */
  Encodable captureState() {
    List<LatestAttempt> clients = List.copyOf(attemptsByClientId.values());
    List<LatestAttempt> scopes = List.copyOf(attemptsByOrderScopeId.values());
    return target -> {
      Wire.writeList(target, clients);
      Wire.writeList(target, scopes);
    };
  }

  void restoreState(ByteBuf source) {
    restoreClients(source, attemptsByClientId);
    Wire.readList(source, LatestAttempt::decode)
        .forEach(attempt -> attemptsByOrderScopeId.put(attempt.timing().orderScopeId(), attempt));
  }

  Encodable captureEvictions() {
    List<LatestAttempt> evictedScopes = List.copyOf(evictedScopesByClientId.values());
    return target -> Wire.writeList(target, evictedScopes);
  }

  void restoreEvictions(ByteBuf source) {
    restoreClients(source, evictedScopesByClientId);
  }

  /** Captures the end of a checkpoint section or of a moving state. It has no bytes if empty. */
  Encodable capturePipelines() {
    List<Long> pipelineIds = List.copyOf(overtakenPipelineIds);
    return pipelineIds.isEmpty()
        ? Encodable.EMPTY
        : target -> Wire.writeList(target, pipelineIds, ByteBuf::writeLong);
  }

  /** Reads what {@link #capturePipelines} has written. */
  void addPipelines(ByteBuf source) {
    if (source.isReadable()) {
      Wire.readList(source, ByteBuf::readLong).forEach(this::addOvertakenPipeline);
    }
  }

  /** Writes the entries that can still show an attempt to be overtaken. They belong to no shard. */
  void exportState(ByteBuf target, long timestampMs) {
    for (Map<Long, LatestAttempt> table :
        List.of(attemptsByClientId, evictedScopesByClientId, attemptsByOrderScopeId)) {
      Wire.writeList(
          target,
          table.values().stream()
              .filter(attempt -> timestampMs - attempt.storedAtMs() < CLIENT_RETENTION_MS)
              .toList());
    }
  }

  void importState(ByteBuf source) {
    for (SequencedMap<Long, LatestAttempt> table :
        List.of(attemptsByClientId, evictedScopesByClientId)) {
      Wire.readList(source, LatestAttempt::decode)
          .forEach(attempt -> mergeAttempt(table, attempt.timing().clientId(), attempt));
    }
    for (LatestAttempt attempt : Wire.readList(source, LatestAttempt::decode)) {
      LatestAttempt evicted =
          mergeAttempt(attemptsByOrderScopeId, attempt.timing().orderScopeId(), attempt);
      if (evicted != null) {
        mergeAttempt(evictedScopesByClientId, evicted.timing().clientId(), evicted);
      }
    }
  }

  /**
   * Like {@link #updateLatestAttempt}, for an attempt that may have been stored before the latest.
   */
  private static @Nullable LatestAttempt mergeAttempt(
      SequencedMap<Long, LatestAttempt> attemptsById, long id, LatestAttempt attempt) {
    LatestAttempt latest = attemptsById.get(id);
    return latest == null || latest.bornAtMs() < attempt.bornAtMs()
        ? updateLatestAttempt(attemptsById, id, attempt)
        : null;
  }

  private static void restoreClients(ByteBuf source, Map<Long, LatestAttempt> target) {
    Wire.readList(source, LatestAttempt::decode)
        .forEach(attempt -> target.put(attempt.timing().clientId(), attempt));
  }

  /** Returns the entry that the update has evicted, if any. */
  private static @Nullable LatestAttempt updateLatestAttempt(
      SequencedMap<Long, LatestAttempt> attemptsById, long id, LatestAttempt attempt) {
    LatestAttempt latest = attemptsById.get(id);
    long ageMs = latest == null ? 0 : latest.bornAtMs() - attempt.bornAtMs();
    // An attempt that is stored although it seems expired follows a step of the client's clock.
    if (ageMs <= 0 || ageMs > attempt.timing().timeoutMs()) {
      attemptsById.putLast(id, attempt);
      if (attemptsById.size() > MAX_ENTRIES) {
        return Objects.requireNonNull(attemptsById.pollFirstEntry()).getValue();
      }
    }
    return null;
  }
}
