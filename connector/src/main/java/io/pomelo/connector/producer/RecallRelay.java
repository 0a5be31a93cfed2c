package io.pomelo.connector.producer;

import io.pomelo.client.CancelResult;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.cluster.RequestBatcher;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.client.producer.TimerCanceller;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.request.Failures;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.connector.request.RefusalException.Reason;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.producer.AcknowledgedAttempt;
import io.pomelo.protocol.producer.AttemptRecall;
import io.pomelo.protocol.producer.RecallResult;
import io.pomelo.protocol.producer.RecallResult.RelatedTimer;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Recalls the timers of RocketMQ clients. A recall succeeds only if no attempt of the timer's send
 * call is ever delivered, and it never cancels a timer that another call may have had acknowledged.
 */
public final class RecallRelay {
  /**
   * The receipt of a recent acknowledgement takes two probes, and shows that its timer is not a
   * copy.
   */
  private static final long RECEIPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Gateway gateway;
  private final TimerCanceller unrestrictedCanceller;
  private final AttemptReporter reporter;
  private final RequestBatcher<AttemptRecall, RecallResult> batcher;

  public RecallRelay(Gateway gateway) {
    this.gateway = gateway;
    unrestrictedCanceller = new TimerCanceller(gateway.getCluster(), NamePatterns.ALL);
    reporter = new AttemptReporter(gateway.getCluster());
    batcher =
        new RequestBatcher<>(
            gateway.getCluster(),
            AttemptRecall.MAX_ITEMS,
            recalls ->
                new Call<>(
                    FrameType.RECALL_ATTEMPTS,
                    target -> Wire.writeList(target, recalls),
                    body -> Wire.readList(body, RecallResult::decode)));
  }

  /**
   * Cancels the timer and its copies for {@code principal}, and returns the message's unique key.
   */
  public CompletableFuture<String> recallTimer(
      String handleText, String topic, Principal principal) {
    RecallHandle handle = RecallHandle.parse(handleText);
    if (!handle.topic().equals(topic)) {
      throw new RefusalException(
          Reason.ILLEGAL_OPERATION,
          "the recall handle belongs to topic '%s', not '%s'".formatted(handle.topic(), topic));
    }
    // A client can edit the topic in a handle, so the leader must check that of the timer.
    NamePatterns topics = principal.getPatterns(Privilege.PRODUCE);
    TimerCanceller canceller =
        topics.matchesAllNames()
            ? unrestrictedCanceller
            : new TimerCanceller(gateway.getCluster(), topics);
    return canceller
        .cancelTimer(handle.timerHandle())
        .thenCompose(
            result -> {
              if (result == CancelResult.ALREADY_FIRED) {
                throw new RefusalException(
                    Reason.ILLEGAL_OPERATION, "message " + handle.uniqueKey() + " is already due");
              }
              return recallCopies(handle, canceller);
            })
        .thenApply(_ -> handle.uniqueKey());
  }

  private CompletableFuture<?> recallCopies(RecallHandle handle, TimerCanceller canceller) {
    if (handle.mayHaveUntrackedCopy()) {
      throw newUnknownOutcome(handle, "it was sent before its broker group had format version 4");
    }
    AcknowledgedAttempt attempt = handle.attempt();
    if (attempt == null) {
      return CompletableFuture.allOf();
    }
    return gateway
        .loadMetadataWithTopic(handle.topic())
        .thenCompose(metadata -> new CopyRecall(handle, attempt, metadata, canceller).start())
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    Failures.unwrapFailure(failure) instanceof PomeloException e
                        ? newUnknownOutcome(handle, e.getMessage())
                        : failure));
  }

  private static PomeloException newUnknownOutcome(RecallHandle handle, @Nullable String cause) {
    return new RequestException(
        ErrorCode.TIMEOUT,
        "the timer of message %s is cancelled, but an earlier attempt of its send may have stored a copy: %s"
            .formatted(handle.uniqueKey(), cause),
        /* outcomeUnknown= */ true);
  }

  /** Visits each broker group that can have a copy of one cancelled timer. */
  private final class CopyRecall {
    private final RecallHandle handle;
    private final StoredMessage timer;
    private final AttemptRecall request;
    private final TimerCanceller canceller;
    private final List<Integer> initialGroupIds = new ArrayList<>();
    private final Set<Integer> visitedGroupIds = new HashSet<>();
    private final Map<Integer, Long> followedVersionsByGroupId = new HashMap<>();
    private final long receiptDeadlineNanos = gateway.getMonotonicNanos() + RECEIPT_TIMEOUT_NANOS;

    CopyRecall(
        RecallHandle handle,
        AcknowledgedAttempt attempt,
        ClusterMetadata metadata,
        TimerCanceller canceller) {
      this.handle = handle;
      this.canceller = canceller;
      timer = Objects.requireNonNull(StoredMessage.tryParseTimerHandle(handle.timerHandle()));
      request =
          new AttemptRecall(handle.topic(), metadata.getVersion(), timer.deliverAtMs(), attempt);
      initialGroupIds.addAll(attempt.listCandidateGroupIds(metadata.getTopic(handle.topic())));
    }

    CompletableFuture<Void> start() {
      return visitGroups(initialGroupIds);
    }

    private CompletableFuture<Void> visitGroups(List<Integer> groupIds) {
      List<Integer> newIds = groupIds.stream().filter(visitedGroupIds::add).toList();
      return CompletableFuture.allOf(
          newIds.stream().map(this::visitGroup).toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> visitLaterOwners(int groupId, RecallResult result) {
      if (!result.laterOwnerIds().isEmpty()
          && !Objects.equals(
              followedVersionsByGroupId.put(groupId, result.ownershipVersion()),
              result.ownershipVersion())) {
        visitedGroupIds.removeAll(result.laterOwnerIds());
      }
      return visitGroups(result.laterOwnerIds());
    }

    private CompletableFuture<Void> visitGroup(int groupId) {
      return batcher
          .submitItem(gateway.getMessageId(groupId, 0), request)
          .thenCompose(
              result ->
                  CompletableFuture.allOf(
                      visitLaterOwners(groupId, result),
                      visitGroups(result.groupIds()),
                      LeaderRequests.mapEach(result.timers(), this::resolveTimer)
                          .thenCompose(
                              doubts ->
                                  finishGroup(
                                      groupId,
                                      result,
                                      doubts.stream().flatMap(Optional::stream).findFirst()))));
    }

    /** Returns the handle of {@code related} if it must not be cancelled. */
    private CompletableFuture<Optional<String>> resolveTimer(RelatedTimer related) {
      MessageId id = gateway.getMessageId(related.groupId(), related.recordId());
      String timerHandle =
          new StoredMessage(id, related.deliverAtMs()).getTimerHandle().orElseThrow();
      if (id.equals(timer.id())) {
        reporter.reportSettled(id);
        return CompletableFuture.completedFuture(Optional.empty());
      }
      if (related.mayBeAcknowledged()) {
        return CompletableFuture.completedFuture(Optional.of(timerHandle));
      }
      return canceller
          .cancelTimer(timerHandle)
          .thenApply(
              result -> {
                if (result == CancelResult.ALREADY_FIRED) {
                  throw new RefusalException(
                      Reason.ILLEGAL_OPERATION,
                      "the timer of message %s is cancelled, but its copy %s is already due"
                          .formatted(handle.uniqueKey(), id));
                }
                reporter.reportSettled(id);
                return Optional.empty();
              });
    }

    private CompletableFuture<Void> finishGroup(
        int groupId, RecallResult result, Optional<String> doubtfulHandle) {
      if (doubtfulHandle.isEmpty() && result.isComplete()) {
        return CompletableFuture.allOf();
      }
      if (gateway.getMonotonicNanos() - receiptDeadlineNanos < 0) {
        return gateway.waitFor(RETRY_DELAY).thenCompose(_ -> visitGroup(groupId));
      }
      if (doubtfulHandle.isEmpty()) {
        throw new PomeloException(
            ErrorCode.LIMIT_EXCEEDED,
            "broker group "
                + groupId
                + " has more timers of this producer with an unconfirmed acknowledgement than it can compare");
      }
      throw new RefusalException(
          Reason.ILLEGAL_OPERATION,
          ("the timer of message %s is cancelled, but timer %s has the same id and body, and may have been acknowledged;"
                  + " unless the message was sent twice, cancel it with 'pomelo timer cancel'")
              .formatted(handle.uniqueKey(), doubtfulHandle.get()));
    }
  }
}
