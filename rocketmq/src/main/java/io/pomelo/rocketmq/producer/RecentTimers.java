package io.pomelo.rocketmq.producer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.Fingerprints;
import io.pomelo.connector.producer.SendAge;
import io.pomelo.connector.producer.UniqueKey;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.TimerSendQuery;
import io.pomelo.protocol.node.TimerSendQuery.Attempt;
import io.pomelo.protocol.node.TimerSendQuery.Kind;
import io.pomelo.protocol.node.TimerSendResponse;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Distinguishes a client's retry of a timer from a second send of the same message object. Both
 * have the same content, but a second send follows an acknowledgement. A node can fail at any time
 * after one, so it first reports it to a majority of the timer's broker group. A send is a retry
 * only if a majority of every group has no such report. The same holds for half messages of
 * overlapping calls with one key.
 */
final class RecentTimers {
  /** Below the clients' default timeout. */
  private static final Duration REPORT_TIMEOUT = Duration.ofMillis(SendAge.ATTEMPT_TIMEOUT_MS);

  private static final Duration REPORT_RETRY_DELAY = Duration.ofMillis(100);

  /** A query then ends if the majorities have answered. */
  private static final Duration MINORITY_TIMEOUT = Duration.ofMillis(400);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private record PendingAttempt(RemotingConnection connection, long attemptId) {}

  private record Report(
      Map<Attempt, Long> bornNanosByAttempt, CompletableFuture<Boolean> hasConflict) {}

  private final Gateway gateway;
  private final Map<Long, Set<PendingAttempt>> pendingAttemptsByKeyHash = new HashMap<>();

  /** The acknowledgements of one pass of the event loop share a report. */
  private final Map<Integer, Report> unsentReportsByGroupId = new HashMap<>();

  /**
   * The hashes of keys whose first call has ended, since this node has acknowledged a later send.
   */
  private final SequencedSet<Long> reusedKeyHashes = new LinkedHashSet<>();

  RecentTimers(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Completes when a timer may be acknowledged, with the time since its first attempt if it can be
   * a retry, and otherwise with 0.
   *
   * @param announcement completed here once the timer may be stored: a retry asks a majority of
   *     every group, so it finds an attempt that a majority of any group knows
   * @param outcome the id of the broker group that has stored the timer
   */
  CompletableFuture<Long> recordSend(
      RemotingConnection connection,
      SendRequest send,
      SendDeadline deadline,
      CompletableFuture<Void> announcement,
      CompletableFuture<Integer> outcome) {
    Attempt query = createQuery(send);
    long callAgeMs = UniqueKey.estimateCallAgeMs(query.ageMs());
    if (callAgeMs == 0) {
      announcement.complete(null);
    }
    CompletableFuture<Boolean> startsCall =
        mayHaveEarlierAttempt(send, query, announcement)
            .thenCompose(
                mayRepeat ->
                    mayRepeat
                        ? queryAllNodes(query, deadline, _ -> true, announcement)
                        : CompletableFuture.completedFuture(true));
    var _ = startsCall.whenComplete((_, _) -> repeatAnnouncement(query, deadline, announcement));
    return trackAttempt(connection, query, deadline, startsCall.thenCompose(_ -> outcome))
        .thenApply(
            _ -> {
              if (callAgeMs > 0
                  && reusedKeyHashes.add(hashUniqueKey(send))
                  && reusedKeyHashes.size() > AcknowledgedTimers.MAX_KEYS) {
                reusedKeyHashes.removeFirst();
              }
              return startsCall.join() ? 0 : callAgeMs;
            });
  }

  private void repeatAnnouncement(
      Attempt attempt, SendDeadline deadline, CompletableFuture<Void> announcement) {
    if (announcement.isDone()) {
      return;
    }
    if (gateway.getMonotonicNanos() - deadline.nanos() >= 0) {
      announcement.completeExceptionally(
          new RemotingException(
              ResponseCode.SERVICE_NOT_AVAILABLE,
              "no majority of a broker group recorded the timer's announcement before its deadline"));
      return;
    }
    TimerSendQuery body = new TimerSendQuery(Kind.ANNOUNCE, List.of(attempt));
    gateway
        .getRuntime()
        .schedule(
            REPORT_RETRY_DELAY,
            () -> {
              if (!announcement.isDone()) {
                var _ =
                    callAllNodes(body, _ -> true, announcement)
                        .whenComplete(
                            (_, _) -> repeatAnnouncement(attempt, deadline, announcement));
              }
            });
  }

  private static long hashUniqueKey(SendRequest send) {
    return Fingerprints.hashFields(
        send.messages().getFirst().getProperty(MessageProperties.UNIQUE_KEY));
  }

  /**
   * An old, reused or forwarded key does not distinguish a first attempt, so the nodes announce its
   * attempts to each other. Otherwise every recall of such a timer would search for copies.
   */
  private CompletableFuture<Boolean> mayHaveEarlierAttempt(
      SendRequest send, Attempt attempt, CompletableFuture<Void> announcement) {
    if (UniqueKey.estimateCallAgeMs(attempt.ageMs()) == 0) {
      return CompletableFuture.completedFuture(false);
    }
    return reusedKeyHashes.contains(hashUniqueKey(send))
            || attempt.ageMs() > UniqueKey.MAX_CALL_DURATION_MS
            || SendAttempts.isForwarded(send.messages().getFirst())
        ? callAllNodes(new TimerSendQuery(Kind.ANNOUNCE, List.of(attempt)), _ -> true, announcement)
        : CompletableFuture.completedFuture(true);
  }

  /**
   * Completes with the transaction that may be acknowledged for a half message with a call id. The
   * attempt keeps another one's transaction only if no client can get that as well, since each of
   * them would decide it. All reports of that transaction go to its own broker group.
   *
   * @param storeSeparately stores the message again, without its call id, or fails
   */
  CompletableFuture<StoredMessage> recordHalfMessage(
      RemotingConnection connection,
      SendRequest send,
      SendDeadline deadline,
      CompletableFuture<StoredMessage> outcome,
      Supplier<CompletableFuture<StoredMessage>> storeSeparately) {
    Attempt query = createQuery(send);
    CompletableFuture<StoredMessage> result =
        outcome
            .thenCompose(
                stored ->
                    stored.isRepeated()
                        ? queryAllNodes(
                            query,
                            deadline,
                            groupId -> groupId == stored.id().groupId(),
                            new CompletableFuture<>())
                        : CompletableFuture.completedFuture(false))
            .thenCompose(hasOtherCall -> hasOtherCall ? storeSeparately.get() : outcome);
    return trackAttempt(
            connection, query, deadline, result.thenApply(stored -> stored.id().groupId()))
        .thenCompose(_ -> result);
  }

  /** Forwarded and reused messages share a key, but only equal ones can be taken for copies. */
  private Attempt createQuery(SendRequest send) {
    RocketMqMessage message = send.messages().getFirst();
    return new Attempt(
        Fingerprints.hashMessage(send.topic(), message).getMostSignificantBits(),
        UniqueKey.computeAgeMs(
            message.getProperty(MessageProperties.UNIQUE_KEY), message.getEnvelope().bornAtMs()),
        gateway.getRuntime().getRandom().nextLong());
  }

  /** Keeps the attempt pending until its acknowledgement is reported, or it has failed. */
  private CompletableFuture<Void> trackAttempt(
      RemotingConnection connection,
      Attempt query,
      SendDeadline deadline,
      CompletableFuture<Integer> outcome) {
    long keyHash = query.uniqueKeyHash();
    PendingAttempt attempt = new PendingAttempt(connection, query.attemptId());
    Set<PendingAttempt> attempts =
        pendingAttemptsByKeyHash.computeIfAbsent(keyHash, _ -> new HashSet<>());
    attempts.add(attempt);
    return outcome
        .thenCompose(
            groupId ->
                connection.isOpen()
                    ? reportAcknowledgement(
                        groupId, query, SendScheduler.computeBornNanos(deadline))
                    : CompletableFuture.<Void>completedFuture(null))
        .whenComplete(
            (_, _) -> {
              attempts.remove(attempt);
              pendingAttemptsByKeyHash.remove(keyHash, Set.of());
            });
  }

  /** Returns whether this node may still acknowledge another attempt than the asking one. */
  boolean hasPendingAttempt(TimerSendQuery query) {
    return query.kind() != Kind.REPORT && query.attempts().stream().anyMatch(this::hasOtherAttempt);
  }

  private boolean hasOtherAttempt(Attempt query) {
    return pendingAttemptsByKeyHash.getOrDefault(query.uniqueKeyHash(), Set.of()).stream()
        .anyMatch(
            attempt -> attempt.attemptId() != query.attemptId() && attempt.connection().isOpen());
  }

  /** Fails if a later attempt has taken this one for abandoned, or still could. */
  private CompletableFuture<Void> reportAcknowledgement(
      int groupId, Attempt attempt, long bornNanos) {
    Report report =
        unsentReportsByGroupId.computeIfAbsent(
            groupId, _ -> new Report(new LinkedHashMap<>(), new CompletableFuture<>()));
    report.bornNanosByAttempt().put(attempt, bornNanos);
    if (report.bornNanosByAttempt().size() == 1) {
      gateway.getRuntime().execute(() -> sendReport(groupId, report));
    }
    return report
        .hasConflict()
        .thenCompose(
            hasConflict -> {
              if (!hasConflict || report.bornNanosByAttempt().size() == 1) {
                return report.hasConflict();
              }
              // The conflict can be that of another attempt in the report.
              Report separate = new Report(Map.of(attempt, bornNanos), new CompletableFuture<>());
              sendReport(groupId, separate);
              return separate.hasConflict();
            })
        .thenAccept(
            isFenced -> {
              if (isFenced) {
                throw new RemotingException(
                    ResponseCode.SYSTEM_ERROR,
                    "a later send with this UNIQ_KEY and content counts as a retry, and could recall or roll back this one");
              }
            });
  }

  private void sendReport(int groupId, Report report) {
    unsentReportsByGroupId.remove(groupId, report);
    gateway.getRuntime().schedule(REPORT_TIMEOUT, () -> expireReport(groupId, report));
    TimerSendQuery body =
        new TimerSendQuery(Kind.REPORT, List.copyOf(report.bornNanosByAttempt().keySet()));
    if (groupId != gateway.getGroupId()) {
      // This copy answers queries if the group's nodes miss the report.
      var _ = callNode(gateway.getNodeId(), body);
    }
    List<NodeMetadata> nodes = getMetadata().listGroupNodes(groupId);
    Set<NodeMetadata> informedNodes = new HashSet<>();
    for (NodeMetadata node : nodes) {
      reportToNode(
          node.nodeId(),
          body,
          report,
          response -> {
            if (response.hasConflict()) {
              report.hasConflict().complete(true);
            } else if (!mayHaveLostFence(response, report)) {
              informedNodes.add(node);
              if (containsMajority(informedNodes, nodes)) {
                report.hasConflict().complete(false);
              }
            } else if (body.attempts().size() > 1) {
              // The node still counts in the separate reports of the later attempts.
              report.hasConflict().complete(true);
            }
          });
    }
  }

  /** A fence is recorded after the born time of each attempt that it covers. */
  private boolean mayHaveLostFence(TimerSendResponse response, Report report) {
    long nowNanos = gateway.getMonotonicNanos();
    return report.bornNanosByAttempt().values().stream()
        .anyMatch(
            bornNanos ->
                TimeUnit.NANOSECONDS.toMillis(nowNanos - bornNanos) > response.fenceHistoryMs());
  }

  /** Repeats a failed call until {@code report} has an outcome. */
  private void reportToNode(
      int nodeId, TimerSendQuery body, Report report, Consumer<TimerSendResponse> answerListener) {
    if (report.hasConflict().isDone()) {
      return;
    }
    var _ =
        callNode(nodeId, body)
            .whenComplete(
                (response, failure) -> {
                  if (failure == null) {
                    answerListener.accept(response);
                  } else {
                    gateway
                        .getRuntime()
                        .schedule(
                            REPORT_RETRY_DELAY,
                            () -> reportToNode(nodeId, body, report, answerListener));
                  }
                });
  }

  /** The client must not retry: the minority's report would hide that it repeats a stored send. */
  private static void expireReport(int groupId, Report report) {
    if (!report.hasConflict().isDone()) {
      report
          .hasConflict()
          .completeExceptionally(
              new RemotingException(
                  ResponseCode.OUTCOME_UNKNOWN,
                  "no majority of broker group %d recorded the acknowledgement within %d ms"
                      .formatted(groupId, REPORT_TIMEOUT.toMillis())));
    }
  }

  /**
   * Returns false only if an acknowledgement is excluded, also for an attempt that has yet to reach
   * its node. The fence follows the query, so that it fails no attempt that a node knows. The
   * future never fails.
   *
   * @param mayHaveCopy selects the ids of the broker groups whose majorities must answer
   */
  private CompletableFuture<Boolean> queryAllNodes(
      Attempt attempt,
      SendDeadline deadline,
      IntPredicate mayHaveCopy,
      CompletableFuture<Void> announcement) {
    return callAllNodes(new TimerSendQuery(Kind.QUERY, List.of(attempt)), mayHaveCopy, announcement)
        .thenCompose(
            hasConflict ->
                hasConflict
                    ? CompletableFuture.completedFuture(true)
                    : callAllNodes(
                        new TimerSendQuery(Kind.FENCE, List.of(attempt)),
                        mayHaveCopy,
                        announcement))
        // A node that answers after the deadline may be unaware that it has lost the report.
        .thenApply(
            hasConflict -> hasConflict || gateway.getMonotonicNanos() - deadline.nanos() > 0);
  }

  /** Completes {@code announcement} once a majority of any group has answered. */
  private CompletableFuture<Boolean> callAllNodes(
      TimerSendQuery query, IntPredicate mayHaveCopy, CompletableFuture<Void> announcement) {
    ClusterMetadata metadata = getMetadata();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Set<NodeMetadata> informedNodes = new HashSet<>();
    Set<NodeMetadata> denyingNodes = new HashSet<>();
    BooleanSupplier isExcluded =
        () ->
            metadata.getNodes().stream()
                .filter(node -> mayHaveCopy.test(node.groupId()))
                .allMatch(
                    node ->
                        containsMajority(denyingNodes, metadata.listGroupNodes(node.groupId())));
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    for (NodeMetadata node : metadata.getNodes()) {
      answers.add(
          callNode(node.nodeId(), query)
              .thenAccept(
                  response -> {
                    informedNodes.add(node);
                    if (containsMajority(informedNodes, metadata.listGroupNodes(node.groupId()))) {
                      announcement.complete(null);
                    }
                    if (response.hasConflict()) {
                      result.complete(true);
                    } else {
                      denyingNodes.add(node);
                      if (query.kind() != Kind.QUERY && isExcluded.getAsBoolean()) {
                        result.complete(false);
                      }
                    }
                  }));
    }
    gateway
        .getRuntime()
        .schedule(
            MINORITY_TIMEOUT,
            () -> {
              if (isExcluded.getAsBoolean()) {
                result.complete(false);
              }
            });
    // After an announcement without all majorities, a query would only wait for them again.
    var _ =
        ClientFuture.afterAll(gateway.getRuntime(), answers)
            .thenRun(
                () -> result.complete(query.kind() != Kind.ANNOUNCE && !isExcluded.getAsBoolean()));
    return result;
  }

  private static boolean containsMajority(Set<NodeMetadata> nodes, List<NodeMetadata> groupNodes) {
    return groupNodes.stream().filter(nodes::contains).count() > groupNodes.size() / 2;
  }

  /** A node of an earlier release cannot exclude an acknowledgement, and has no fences. */
  private CompletableFuture<TimerSendResponse> callNode(int nodeId, TimerSendQuery query) {
    return gateway
        .callNode(
            nodeId,
            new Call<>(FrameType.CONFIRM_TIMER_SEND, query, TimerSendResponse::decode),
            CALL_TIMEOUT)
        .exceptionallyCompose(
            failure ->
                Failures.unwrapFailure(failure) instanceof PomeloException e
                        && e.getErrorCode() == ErrorCode.UNSUPPORTED_REQUEST
                    ? CompletableFuture.completedFuture(
                        new TimerSendResponse(query.kind() != Kind.REPORT, Long.MAX_VALUE))
                    : CompletableFuture.failedFuture(failure));
  }

  private ClusterMetadata getMetadata() {
    return gateway.getCluster().getMetadataCache().getMetadata();
  }
}
