package io.pomelo.server.admin;

import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Producer;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.region.UnshippedDecisions;
import io.pomelo.protocol.region.UnshippedDecisions.Decision;
import io.pomelo.protocol.region.UnshippedDecisions.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Repeats in the cluster what a fenced or adopted group decided about transactions and timers that
 * both have. A decision that the cluster has made meanwhile stays, and is listed.
 */
final class DecisionReplay {
  private static final int MAX_PENDING_DECISIONS = 4096;

  /** A timer that was due longer before the fork has fired in the shared log. */
  private static final long MAX_FIRING_DELAY_MS = 5000;

  /**
   * What the unshipped entries of one log have told.
   *
   * @param isComplete false if the log no longer has all of them
   * @param metadataVersion the base version of their first metadata update, or -1
   */
  record LogSummary(boolean isComplete, long metadataVersion) {}

  private record PendingDecision(String id, String decision, CompletableFuture<String> outcome) {}

  private final UUID clusterId;
  private final AdminClient admin;
  private final ClusterRecords records;
  private final Map<MessageId, Kind> decisionsById = new LinkedHashMap<>();
  private final Set<StoredMessage> cancelledTimers = new LinkedHashSet<>();

  /** A later decision of the timer's transaction shows that it was open at the cancellation. */
  private final Map<MessageId, StoredMessage> lateCancellationsById = new HashMap<>();

  /** The late cancellations whose timer is not known to have fired in their group. */
  private final Map<MessageId, StoredMessage> unfiredTimersById = new LinkedHashMap<>();

  private final Map<String, String> producerGroupsByOpenId = new HashMap<>();
  private final List<PendingDecision> pendingDecisions = new ArrayList<>();
  private final Set<RegionRejoin.Conflict> conflicts = new LinkedHashSet<>();

  DecisionReplay(UUID clusterId, AdminClient admin, ClusterRecords records) {
    this.clusterId = clusterId;
    this.admin = admin;
    this.records = records;
    admin
        .listTransactions()
        .forEach(open -> producerGroupsByOpenId.put(open.transactionId(), open.producerGroup()));
  }

  /** Reads what a group's log has after {@code fork}, and changes nothing. */
  LogSummary readLog(ExcludedGroup group, LogFork fork) throws IOException {
    boolean isComplete = true;
    long metadataVersion = -1;
    long forkTimeMs = -1;
    for (long position = 0; position >= 0; ) {
      UnshippedDecisions page = group.readDecisions(fork.sharedEndPosition(), position);
      isComplete &= page.firstPosition() <= Math.max(position, fork.sharedEndPosition());
      metadataVersion = metadataVersion < 0 ? page.metadataVersion() : metadataVersion;
      forkTimeMs = forkTimeMs < 0 ? page.firstTimestampMs() : forkTimeMs;
      for (Decision decision : page.decisions()) {
        addDecision(decision, group.getGroupId(), forkTimeMs);
      }
      position = page.nextPosition();
    }
    return new LogSummary(isComplete, metadataVersion);
  }

  /** Adds the cancellations that a group's schedule remembers, which its log may no longer have. */
  void readSchedule(ExcludedGroup group) throws IOException {
    group.readCancelledTimers(
        timer -> {
          if (records.hasRecord(timer, group.getGroupId())) {
            cancelledTimers.add(timer.toStoredMessage());
          }
        });
  }

  private void addDecision(Decision decision, int groupId, long forkTimeMs) throws IOException {
    MessageId id = new MessageId(clusterId, decision.id());
    // A record that the cluster lacks is sent in its final state.
    if (!records.mayHaveOutcome(id, groupId)) {
      return;
    }
    StoredMessage timer = new StoredMessage(id, decision.deliverAtMs());
    String producerGroup = producerGroupsByOpenId.get(id.toString());
    if (decision.kind() == Kind.CANCEL) {
      cancelledTimers.add(timer);
    } else if (decision.kind() == Kind.LATE_CANCEL) {
      lateCancellationsById.put(id, timer);
      if (decision.deliverAtMs() > forkTimeMs - MAX_FIRING_DELAY_MS) {
        unfiredTimersById.put(id, timer);
      }
    } else if (producerGroup == null || decision.producerGroups().matchesName(producerGroup)) {
      // The log also has the decisions that were refused, for a lack of permission or as conflicts.
      if (decisionsById.putIfAbsent(id, decision.kind()) == null) {
        Stream.ofNullable(lateCancellationsById.remove(id)).forEach(cancelledTimers::add);
      }
    }
  }

  List<RegionRejoin.Conflict> replayCancellations(Producer producer) throws IOException {
    cancelTimers(cancelledTimers, producer);
    return List.copyOf(conflicts);
  }

  /** The cancellations come first, because a commit makes an overdue timer fire. */
  List<RegionRejoin.Conflict> replayDecisions(Producer producer) throws IOException {
    cancelTimers(cancelledTimers, producer);
    for (Map.Entry<MessageId, Kind> decision : decisionsById.entrySet()) {
      String id = decision.getKey().toString();
      if (decision.getValue() == Kind.COMMIT) {
        addPending(id, "commit", admin.commitTransactionAsync(id).thenApply(_ -> ""));
      } else {
        addPending(id, "rollback", admin.rollbackTransactionAsync(id).thenApply(_ -> ""));
      }
    }
    awaitOutcomes();
    return List.copyOf(conflicts);
  }

  /** Notes that {@code id} became visible after the fork, so no cancellation of it has held. */
  void recordVisibleMessage(MessageId id) {
    unfiredTimersById.remove(id);
  }

  /**
   * Repeats the cancellations between a timer's due time and its firing, and returns all conflicts.
   * Each message after the fork must have been passed to {@link #recordVisibleMessage}.
   */
  List<RegionRejoin.Conflict> replayLateCancellations(Producer producer) throws IOException {
    cancelTimers(unfiredTimersById.values(), producer);
    return List.copyOf(conflicts);
  }

  private void cancelTimers(Collection<StoredMessage> timers, Producer producer)
      throws IOException {
    for (StoredMessage timer : timers) {
      String handle = timer.getTimerHandle().orElse(null);
      if (handle != null) {
        addPending(
            handle,
            "cancel",
            producer
                .cancelTimerAsync(handle)
                .thenApply(result -> result == CancelResult.CANCELLED ? "" : "fired"));
      }
    }
    awaitOutcomes();
  }

  private void addPending(String id, String decision, CompletableFuture<String> outcome)
      throws IOException {
    pendingDecisions.add(new PendingDecision(id, decision, outcome));
    if (pendingDecisions.size() == MAX_PENDING_DECISIONS) {
      awaitOutcomes();
    }
  }

  private void awaitOutcomes() throws IOException {
    for (PendingDecision pending : pendingDecisions) {
      String outcome = awaitOutcome(pending);
      if (!outcome.isEmpty()) {
        conflicts.add(new RegionRejoin.Conflict(pending.id(), pending.decision(), outcome));
      }
    }
    pendingDecisions.clear();
  }

  /** Returns an empty string if the decision holds in the cluster too. */
  private static String awaitOutcome(PendingDecision pending) throws IOException {
    try {
      return pending.outcome().join();
    } catch (CompletionException e) {
      Throwable failure = Objects.requireNonNull(e.getCause());
      ErrorCode errorCode =
          failure instanceof PomeloException refusal ? refusal.getErrorCode() : ErrorCode.TIMEOUT;
      return switch (errorCode) {
        case TRANSACTION_CONFLICT ->
            pending.decision().equals("commit") ? "rolled back" : "committed";
        case TRANSACTION_NOT_FOUND, TIMER_NOT_FOUND, GROUP_NOT_FOUND -> "no longer remembered";
        default ->
            throw new IOException(
                "cannot %s %s: %s; repeat the command"
                    .formatted(pending.decision(), pending.id(), failure.getMessage()),
                e);
      };
    }
  }
}
