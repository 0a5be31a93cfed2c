package io.pomelo.broker.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.producer.SendAttempt.Timing;
import io.pomelo.protocol.producer.StoredAttempt;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Recognizes, during apply, the repeated and the expired attempts of RocketMQ clients' sends. */
final class AttemptHistory {
  private static final String SECTION = "send-attempts";
  private static final int MAX_CLIENTS = 16_384;

  /**
   * Bounds the refusals of a client without request ids that sets its clock back and reconnects.
   */
  private static final long CLIENT_RETENTION_MS = 120_000;

  /** Concurrent calls of one key that overtake each other by less cause no refusals. */
  private static final int MIN_TIMEOUT_MS = 100;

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

  private final RecordIds recordIds;
  private final TransactionService transactions;
  private final StoredCalls calls = new StoredCalls();

  /** The least recently active client is the first. */
  private final SequencedMap<Long, LatestAttempt> attemptsByClientId = new LinkedHashMap<>();

  /** A table of its own, so that a client's many keys evict no other client. */
  private final SequencedMap<Long, LatestAttempt> attemptsByOrderScopeId = new LinkedHashMap<>();

  AttemptHistory(RecordIds recordIds, Checkpoint checkpoint, TransactionService transactions) {
    this.recordIds = recordIds;
    this.transactions = transactions;
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      calls.restoreState(section);
      Wire.readList(section, LatestAttempt::decode)
          .forEach(attempt -> attemptsByClientId.put(attempt.timing().clientId(), attempt));
      Wire.readList(section, LatestAttempt::decode)
          .forEach(attempt -> attemptsByOrderScopeId.put(attempt.timing().orderScopeId(), attempt));
    }
    recordIds.addRestoreListener(_ -> calls.clear());
  }

  /** Returns the result of the attempt that has already stored the call's message, if any. */
  @Nullable StoredAttempt findStoredAttempt(
      SendAttempt attempt, boolean isTransactional, long timestampMs) {
    StoredCalls.Entry stored = attempt.callId() == null ? null : calls.findCall(attempt.callId());
    if (stored == null || (isTransactional && !canShareTransaction(attempt, stored, timestampMs))) {
      return null;
    }
    if (isTransactional && attempt.bornAtMs() >= stored.bornAtMs()) {
      // Check immunity must cover the local transaction, which starts after the last attempt.
      transactions.restartAge(stored.position(), timestampMs);
    }
    return new StoredAttempt(recordIds.toId(stored.position()), stored.deliverAtMs());
  }

  /** The client decides only the result of its last attempt, so an earlier one always can. */
  private boolean canShareTransaction(
      SendAttempt attempt, StoredCalls.Entry stored, long timestampMs) {
    return attempt.bornAtMs() < stored.bornAtMs()
        || (transactions.isOpen(stored.position())
            && timestampMs - stored.storedAtMs() <= SendAttempt.MAX_SHARED_TRANSACTION_AGE_MS);
  }

  /**
   * Returns whether a send is stored that the client started after the attempt's timeout. The same
   * connection or a higher request id shows that the client has set its clock back instead.
   */
  boolean hasExpired(SendAttempt attempt, long timestampMs) {
    Timing timing = attempt.timing();
    if (timing == null) {
      return false;
    }
    LatestAttempt current = new LatestAttempt(timing, attempt.bornAtMs(), timestampMs);
    return isOvertaken(current, attemptsByClientId.get(timing.clientId()), timing.timeoutMs())
        || isOvertaken(current, attemptsByOrderScopeId.get(timing.orderScopeId()), MIN_TIMEOUT_MS);
  }

  private static boolean isOvertaken(
      LatestAttempt attempt, @Nullable LatestAttempt latest, int timeoutMs) {
    return latest != null
        && attempt.storedAtMs() - latest.storedAtMs() < CLIENT_RETENTION_MS
        && latest.bornAtMs() - attempt.bornAtMs() > timeoutMs
        && attempt.timing().connectionId() != latest.timing().connectionId()
        && attempt.timing().requestId() - latest.timing().requestId() <= 0;
  }

  void addStoredAttempt(SendAttempt attempt, long position, long deliverAtMs, long timestampMs) {
    if (attempt.callId() != null) {
      StoredCalls.Entry earlier = calls.findCall(attempt.callId());
      if (earlier != null && attempt.hasGeneratedId() && earlier.bornAtMs() < attempt.bornAtMs()) {
        // Its client has abandoned it, and a check would commit it beside this one.
        transactions.rollBackTransaction(earlier.position());
      }
      calls.addCall(
          attempt.callId(),
          new StoredCalls.Entry(position, deliverAtMs, attempt.bornAtMs(), timestampMs));
    }
    Timing timing = attempt.timing();
    if (timing != null) {
      LatestAttempt current = new LatestAttempt(timing, attempt.bornAtMs(), timestampMs);
      updateLatestAttempt(attemptsByClientId, timing.clientId(), current);
      if (timing.orderScopeId() != Timing.NO_ORDER_SCOPE) {
        updateLatestAttempt(attemptsByOrderScopeId, timing.orderScopeId(), current);
      }
    }
  }

  /** Adds nothing before format version 3, whose command is the only one to fill the history. */
  void captureCheckpoint(CheckpointBuilder builder) {
    if (calls.isEmpty() && attemptsByClientId.isEmpty()) {
      return;
    }
    Encodable capturedCalls = calls.captureState();
    List<LatestAttempt> capturedAttempts = List.copyOf(attemptsByClientId.values());
    List<LatestAttempt> capturedScopes = List.copyOf(attemptsByOrderScopeId.values());
    builder.addSnapshotSection(
        SECTION,
        target -> {
          capturedCalls.encode(target);
          Wire.writeList(target, capturedAttempts);
          Wire.writeList(target, capturedScopes);
        });
  }

  private static void updateLatestAttempt(
      SequencedMap<Long, LatestAttempt> attemptsById, long id, LatestAttempt attempt) {
    LatestAttempt latest = attemptsById.get(id);
    long ageMs = latest == null ? 0 : latest.bornAtMs() - attempt.bornAtMs();
    // An attempt that is stored although it seems expired follows a step of the client's clock.
    if (ageMs <= 0 || ageMs > attempt.timing().timeoutMs()) {
      attemptsById.putLast(id, attempt);
      if (attemptsById.size() > MAX_CLIENTS) {
        attemptsById.pollFirstEntry();
      }
    }
  }
}
