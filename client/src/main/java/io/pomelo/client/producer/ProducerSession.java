package io.pomelo.client.producer;

import io.pomelo.client.SendOutcomeUnknownException;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.LeaderChannel;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.cluster.MetadataCache;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Units;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.move.MovedShard;
import io.pomelo.protocol.producer.BatchLimit;
import io.pomelo.protocol.producer.CloseSessionRequest;
import io.pomelo.protocol.producer.OpenSessionRequest;
import io.pomelo.protocol.producer.OpenSessionResponse;
import io.pomelo.protocol.producer.PacedProduceResponse;
import io.pomelo.protocol.producer.ProduceResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Transmits one producer's batches to one broker group, on the event loop.
 *
 * <ul>
 *   <li>A batch gets its sequence when it enters the window, and every retry repeats the same
 *       bytes. The broker stores only the next sequence and answers a duplicate with the original
 *       response.
 *   <li>When the oldest batch times out, all batches that may be stored fail with it. A fence then
 *       raises the epoch before anything else is sent, so no abandoned batch is stored after a
 *       later one.
 *   <li>Failures are reported only while the window is empty. All later sends of the failed keys
 *       are then either failed already or still in the buffer, where they can be withdrawn.
 *   <li>Sends are routed again only while the window is empty too, so none is stored in both the
 *       source and the target of a move; see {@link RoutingLayout}.
 * </ul>
 */
final class ProducerSession {
  private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(25);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** A full group passes a probe, after which a send waits there until its timeout. */
  private static final int SKIPPED_PROBES_OF_FULL_GROUP = 12;

  /**
   * A session that has been idle for this long is confirmed before its next batch. If it has
   * expired and its connection is broken too, the outcome of that batch could not be established.
   */
  private static final long IDLE_NANOS_BEFORE_CONFIRMATION = Duration.ofSeconds(10).toNanos();

  /** A quota may have been raised after this time. */
  private static final long BATCH_LIMIT_NANOS = Duration.ofSeconds(30).toNanos();

  private static final class SequencedBatch {
    final Batch batch;
    final Call<PacedProduceResponse> call;
    boolean transmitted;
    long transmittedAtNanos;

    /** False if the latest attempt fails inside the client, for lack of a leader. */
    boolean hasTarget;

    /** Whether any attempt ended without a response. */
    boolean possiblyStored;

    /** A retry can be answered before the retry of an earlier batch. */
    @Nullable ProduceResponse response;

    SequencedBatch(Batch batch, Call<PacedProduceResponse> call) {
      this.batch = batch;
      this.call = call;
    }

    boolean mayBeStored() {
      return (transmitted && hasTarget) || possiblyStored;
    }
  }

  private final ClusterClient cluster;
  private final ClientRuntime runtime;
  private final SendBuffer buffer;
  private final int groupId;
  private final String producerGroup;
  private final Duration sendTimeout;
  private final BooleanSupplier leaderChecksDeadlines;

  /** Receives the id of each group that is about to get keys of this one. */
  private final IntConsumer targetListener;

  private final LeaderChannel leader;
  private final PeriodicTask timeoutCheck;
  private final PeriodicTask groupProbe;
  private final BatchPacer batchPacer;
  private final ArrayDeque<SequencedBatch> window = new ArrayDeque<>();
  private final SendWindow windowLimit = new SendWindow();
  private final RerouteBackoff rerouteBackoff = new RerouteBackoff();
  private final List<PendingSend> failedSends = new ArrayList<>();
  private long sessionId = OpenSessionRequest.NEW_SESSION;
  private int epoch = 1;
  private boolean epochConfirmed;
  private long lastSequence;
  private int requestsInFlight;

  /** When the broker's session was last known to exist. */
  private long lastActiveNanos;

  /** Set from a failed attempt until all others have ended and the backoff has passed. */
  private boolean retryPending;

  /** The cause and number of the retries since the last progress. */
  private @Nullable RequestException lastFailure;

  private int retryCount;

  /** Set from a failure until the group answers. Messages without a key avoid it meanwhile. */
  private boolean groupFailing;

  /** Only a stored batch clears this, because a group that refuses batches still opens sessions. */
  private OptionalLong firstFailureNanos = OptionalLong.empty();

  private int skippedProbesRemaining;
  private boolean closed;

  /** What the credential's quotas allow, as of the last refusal that stated it. */
  private BatchLimit batchLimit = BatchLimit.NONE;

  private long batchLimitEndNanos;

  /** Set while rejected sends wait for the metadata that names their queues' new owner. */
  private boolean isLoadingRoutes;

  /** Null unless the leader checks deadlines, and after each failed attempt. */
  private @Nullable LeaderClock leaderClock;

  ProducerSession(
      ClusterClient cluster,
      SendBuffer buffer,
      int groupId,
      String producerGroup,
      Duration sendTimeout,
      BooleanSupplier leaderChecksDeadlines,
      IntConsumer targetListener) {
    this.targetListener = targetListener;
    this.leaderChecksDeadlines = leaderChecksDeadlines;
    this.cluster = cluster;
    this.buffer = buffer;
    this.groupId = groupId;
    this.producerGroup = producerGroup;
    this.sendTimeout = sendTimeout;
    runtime = cluster.getRuntime();
    leader = cluster.getGroupLeader(groupId);
    batchPacer = new BatchPacer(runtime, this::sendBatches);
    timeoutCheck = new PeriodicTask(runtime, TIMEOUT_CHECK_INTERVAL, this::checkTimeouts);
    groupProbe = new PeriodicTask(runtime, PROBE_INTERVAL, this::probeGroup);
  }

  /**
   * Opens the session ahead of a handover, after which the group is too busy to answer two
   * consecutive requests soon.
   */
  void prepareSession() {
    if (sessionId == OpenSessionRequest.NEW_SESSION
        && !retryPending
        && !groupFailing
        && requestsInFlight == 0
        && window.isEmpty()) {
      openSession();
    }
  }

  /** Transmits whatever the session's state allows. */
  void sendBatches() {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    boolean isDrained = advanceWindow(nowNanos);
    SequencedBatch oldest = window.peek();
    if (oldest != null && oldest.transmitted) {
      timeoutCheck.ensureScheduledBy(oldest.batch.getDeadlineNanos(), nowNanos);
    } else if (!isDrained || oldest != null || lastFailure != null) {
      timeoutCheck.ensureScheduled();
    }
  }

  /** Returns true if only the lack of a batch has stopped it; the buffer then reports the next. */
  private boolean advanceWindow(long nowNanos) {
    if (buffer.isOutdated(groupId)) {
      // The group may be gone, so batches that it has certainly not stored do not wait for it.
      if (requestsInFlight == 0 && !window.isEmpty() && !window.element().possiblyStored) {
        returnWindow();
      }
      reportFailures();
    }
    if (retryPending) {
      return false;
    }
    if (requestsInFlight == 0 && !window.isEmpty() && needsSplit(window.element())) {
      returnWindow();
    }
    if (window.isEmpty() && nowNanos - batchLimitEndNanos > 0) {
      batchLimit = BatchLimit.NONE;
    }
    if (window.isEmpty() && nowNanos - lastActiveNanos > IDLE_NANOS_BEFORE_CONFIRMATION) {
      epochConfirmed = false;
    }
    if (!epochConfirmed) {
      if (requestsInFlight == 0 && buffer.hasBatch(groupId)) {
        openSession();
      }
      return false;
    }
    if (leaderChecksDeadlines.getAsBoolean()
        && (leaderClock == null || !leaderClock.isValidFor(leader.getLeaderId(), nowNanos))) {
      if (requestsInFlight == 0 && (!window.isEmpty() || buffer.hasBatch(groupId))) {
        readLeaderClock();
      }
      return false;
    }
    long byteCount = 0;
    for (SequencedBatch entry : window) {
      // After a pause, a retry can precede the timeout check. Its caller may have moved on by then.
      if (!entry.transmitted && hasExpired(entry.batch, nowNanos)) {
        return false;
      }
      // It is split once it is the oldest, because only then is it known not to be stored.
      if (needsSplit(entry)) {
        return false;
      }
      if (!entry.transmitted && mayTransmitAfter(requestsInFlight, byteCount)) {
        transmitBatch(entry, nowNanos);
      }
      byteCount += entry.batch.getRecordBytes();
    }
    // A send that expires in flight fails all that follow it, and continuous traffic could repeat
    // that forever. So one that is about to expire is not transmitted, or gets no more successors.
    long cutoffNanos = nowNanos + sendTimeout.toNanos() / 10;
    if (!window.isEmpty() && window.element().batch.hasExpired(cutoffNanos)) {
      return false;
    }
    while (failedSends.isEmpty() && mayTransmitAfter(window.size(), byteCount)) {
      Optional<Batch> batch =
          buffer.takeBatch(
              groupId,
              batchPacer.selectDemand(window.size(), countWindowSends(), nowNanos),
              batchLimit);
      if (batch.isEmpty()) {
        return true;
      }
      if (hasExpired(batch.get(), cutoffNanos)) {
        buffer.returnBatch(groupId, batch.get());
        refuseExpiredSends(cutoffNanos);
      } else {
        byteCount += batch.get().getRecordBytes();
        transmitBatch(assignSequence(batch.get()), nowNanos);
      }
    }
    return false;
  }

  private int countWindowSends() {
    int sendCount = 0;
    for (SequencedBatch entry : window) {
      sendCount += entry.batch.getSends().size();
    }
    return sendCount;
  }

  private boolean needsSplit(SequencedBatch entry) {
    return !entry.transmitted && !entry.possiblyStored && entry.batch.needsSplit(batchLimit);
  }

  private boolean hasExpired(Batch batch, long timeNanos) {
    return batch.hasExpired(timeNanos)
        || (leaderChecksDeadlines.getAsBoolean() && PendingSend.hasAbandonedSend(batch.getSends()));
  }

  private boolean mayTransmitAfter(int batchCount, long byteCount) {
    // A retry sends one batch, since the successors of a batch that fails again would be discarded.
    return batchCount == 0 || (retryCount == 0 && windowLimit.hasCapacity(batchCount, byteCount));
  }

  /** Adds the incomplete sends that have left the buffer to {@code target}. */
  void collectSends(List<PendingSend> target) {
    target.addAll(failedSends);
    window.forEach(entry -> target.addAll(entry.batch.getSends()));
  }

  /** Frees the broker's session, which would otherwise expire. No send may be incomplete. */
  void close() {
    closed = true;
    if (sessionId != OpenSessionRequest.NEW_SESSION) {
      cluster
          .getConnections()
          .sendOneWay(
              leader.getLeaderId(), FrameType.CLOSE_SESSION, new CloseSessionRequest(sessionId));
    }
  }

  private void openSession() {
    Call<OpenSessionResponse> call =
        new Call<>(
            FrameType.OPEN_SESSION,
            new OpenSessionRequest(sessionId, epoch, producerGroup),
            OpenSessionResponse::decode);
    sendRequest(
        call,
        response -> {
          sessionId = response.sessionId();
          lastSequence = response.lastAppliedSequence();
          epochConfirmed = true;
          lastActiveNanos = runtime.getClock().getMonotonicNanos();
          // The cause of the outage is still known here.
          refuseExpiredSends(lastActiveNanos + sendTimeout.toNanos() / 10);
          resetRetries();
          setGroupFailing(false);
        },
        failure -> {
          if (isSessionLost(failure)) {
            sessionId = OpenSessionRequest.NEW_SESSION;
          }
          requestRetry(failure);
          if (failure.isDenial()) {
            refuseExpiredSends(runtime.getClock().getMonotonicNanos() + sendTimeout.toNanos());
          }
        });
  }

  private void readLeaderClock() {
    int leaderId = leader.getLeaderId();
    sendRequest(
        LeaderClock.READ_CALL,
        reading ->
            leaderClock =
                new LeaderClock(leaderId, reading, runtime.getClock().getMonotonicNanos()),
        this::requestRetry);
  }

  private SequencedBatch assignSequence(Batch batch) {
    long acknowledgedSequence = lastSequence - window.size();
    SequencedBatch entry =
        new SequencedBatch(
            batch, batch.createCall(sessionId, epoch, ++lastSequence, acknowledgedSequence));
    window.add(entry);
    return entry;
  }

  private void transmitBatch(SequencedBatch entry, long nowNanos) {
    entry.transmitted = true;
    entry.transmittedAtNanos = nowNanos;
    batchPacer.recordTransmission(countWindowSends(), nowNanos);
    leader.setBatchExpected(batchPacer.isBatching());
    entry.hasTarget = leader.getLeaderId() != ErrorResponse.NO_LEADER;
    sendRequest(
        leaderClock == null ? entry.call : leaderClock.addDeadline(entry.call, entry.batch),
        response -> handleResponse(entry, response),
        failure -> handleFailure(entry, failure));
  }

  /** Sends one attempt, whose outcome is ignored if the epoch has ended meanwhile. */
  private <T> void sendRequest(
      Call<T> call, Consumer<T> responseHandler, Consumer<RequestException> failureHandler) {
    int requestEpoch = epoch;
    requestsInFlight++;
    leader.sendRequest(
        call,
        sendTimeout,
        Callback.of(
            response -> finishRequest(requestEpoch, () -> responseHandler.accept(response)),
            failure -> finishRequest(requestEpoch, () -> failureHandler.accept(failure))));
  }

  private void finishRequest(int requestEpoch, Runnable outcomeHandler) {
    if (requestEpoch != epoch) {
      return;
    }
    requestsInFlight--;
    outcomeHandler.run();
    if (!retryPending) {
      sendBatches();
      return;
    }
    timeoutCheck.ensureScheduled();
    if (requestsInFlight == 0) {
      scheduleRetry();
    }
  }

  private void handleResponse(SequencedBatch entry, PacedProduceResponse response) {
    entry.response = response.outcome();
    if (response.hasStandby()) {
      cluster.getStandbyConfirmer().recordStandby(groupId);
    }
    batchPacer.recordResponse(
        countWindowSends(), entry.transmittedAtNanos, response.commitIntervalNanos());
    leader.setBatchExpected(batchPacer.isBatching() && requestsInFlight > 0);
    lastActiveNanos = entry.transmittedAtNanos;
    while (!window.isEmpty() && window.element().response != null) {
      completeBatch(window.remove());
      windowLimit.recordSuccess();
      if (!retryPending) {
        resetRetries();
        setGroupFailing(false);
        firstFailureNanos = OptionalLong.empty();
        cluster.getGroupOutages().recordStoredBatch(groupId);
      }
    }
    reportFailures();
  }

  private void completeBatch(SequencedBatch entry) {
    ProduceResponse response = Objects.requireNonNull(entry.response);
    MetadataCache metadataCache = cluster.getMetadataCache();
    buffer.releaseBatch(groupId, entry.batch);
    entry.batch.applyResponse(
        response,
        new MessageId(
            metadataCache.getMetadata().getClusterId(), groupId, response.firstRecordPosition()),
        failedSends);
    if (!response.rejections().isEmpty()) {
      updateMetadata(response.rejections());
    }
  }

  /** A rejection that names a move shows its handover, which the controller may not know yet. */
  private void updateMetadata(List<ProduceResponse.Rejection> rejections) {
    MetadataCache metadataCache = cluster.getMetadataCache();
    rejections.stream()
        .filter(rejection -> rejection.errorCode() == ErrorCode.QUEUE_SEALED)
        .map(ProduceResponse.Rejection::message)
        .distinct()
        .forEach(message -> MovedShard.findMoveId(message).ifPresent(metadataCache::applyMove));
    if (rejections.stream()
        .anyMatch(rejection -> rejection.errorCode() == ErrorCode.TOPIC_NOT_FOUND)) {
      metadataCache.loadLatest(sendTimeout, Callback.of(metadata -> {}, failure -> {}));
    }
  }

  private void handleFailure(SequencedBatch entry, RequestException failure) {
    entry.transmitted = false;
    entry.possiblyStored |= failure.isOutcomeUnknown();
    skippedProbesRemaining =
        failure.getErrorCode() == ErrorCode.DISK_FULL ? SKIPPED_PROBES_OF_FULL_GROUP : 0;
    if (failure.getErrorCode() == ErrorCode.OVERLOADED) {
      BatchLimit.parseMessage(failure.getMessage())
          .ifPresent(
              limit -> {
                batchLimit = limit;
                batchLimitEndNanos = runtime.getClock().getMonotonicNanos() + BATCH_LIMIT_NANOS;
              });
    }
    // A permanent failure of a later batch recurs when that batch is the oldest.
    if (failure.isRetryable() || !entry.equals(window.element())) {
      requestRetry(failure);
      return;
    }
    if (isSessionLost(failure)) {
      sessionId = OpenSessionRequest.NEW_SESSION;
    }
    if (isSessionLost(failure) && !entry.possiblyStored) {
      returnWindow();
    } else {
      abandonWindow(failure.getErrorCode(), failure.getMessage());
    }
    reportFailures();
  }

  /** Puts the window, of which nothing is stored, back into the buffer. */
  private void returnWindow() {
    while (!window.isEmpty()) {
      buffer.returnBatch(groupId, window.removeLast().batch);
    }
    beginEpoch();
  }

  private static boolean isSessionLost(RequestException failure) {
    return failure.getErrorCode() == ErrorCode.SESSION_EXPIRED
        || failure.getErrorCode() == ErrorCode.SESSION_FENCED;
  }

  /** Keeps the first failure, because the following ones are its consequences. */
  private void requestRetry(RequestException failure) {
    leaderClock = null;
    if (!retryPending) {
      retryPending = true;
      lastFailure = failure;
      if (failure.getErrorCode() == ErrorCode.OVERLOADED) {
        windowLimit.recordOverload(
            window.stream().mapToLong(entry -> entry.batch.getRecordBytes()).sum());
      }
    }
  }

  private void scheduleRetry() {
    int retryEpoch = epoch;
    setGroupFailing(true);
    leader.scheduleRetry(
        Objects.requireNonNull(lastFailure).getRetryDelay(retryCount++, runtime.getRandom()),
        sendTimeout,
        () -> {
          if (retryEpoch == epoch) {
            retryPending = false;
            sendBatches();
          }
        });
  }

  private void resetRetries() {
    lastFailure = null;
    retryCount = 0;
  }

  private void setGroupFailing(boolean failing) {
    if (failing) {
      cluster.getGroupOutages().recordFailure(groupId, runtime.getClock().getMonotonicNanos());
    }
    if (groupFailing != failing) {
      groupFailing = failing;
      if (failing && firstFailureNanos.isEmpty()) {
        firstFailureNanos = OptionalLong.of(runtime.getClock().getMonotonicNanos());
      }
      buffer.setGroupFailing(groupId, failing, firstFailureNanos.orElse(0));
    }
  }

  /** Confirms the session of an avoided group, which may get no other request. */
  private boolean probeGroup() {
    if (!groupFailing
        || closed
        || cluster.getMetadataCache().getMetadata().listGroupNodes(groupId).isEmpty()) {
      return false;
    }
    if (skippedProbesRemaining > 0) {
      skippedProbesRemaining--;
    } else if (!retryPending && requestsInFlight == 0 && window.isEmpty()) {
      epochConfirmed = false;
      openSession();
    }
    return true;
  }

  private boolean checkTimeouts() {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    SequencedBatch oldest = window.peek();
    // An abandoned send that is in flight must not fail the other sends of its batch.
    if (oldest != null
        && !(oldest.transmitted
            ? oldest.batch.hasExpired(nowNanos)
            : hasExpired(oldest.batch, nowNanos))) {
      return true;
    }
    if (!window.isEmpty()) {
      setGroupFailing(true);
      returnUnstoredBatches();
      abandonWindow(getTimeoutCode(), describeTimeout());
    }
    refuseExpiredSends(nowNanos);
    if (retryPending || !window.isEmpty() || buffer.hasBatch(groupId)) {
      sendBatches();
      return true;
    }
    resetRetries();
    if (groupFailing) {
      groupProbe.ensureScheduled();
    }
    return false;
  }

  /** Fails the buffered sends that expire by {@code timeNanos}. */
  private void refuseExpiredSends(long timeNanos) {
    List<PendingSend> expiredSends = new ArrayList<>(buffer.takeExpiredSends(groupId, timeNanos));
    if (leaderChecksDeadlines.getAsBoolean()) {
      expiredSends.addAll(buffer.takeAbandonedSends(groupId));
    }
    if (!expiredSends.isEmpty()) {
      PomeloException failure = new SendRefusedException(getTimeoutCode(), describeTimeout());
      expiredSends.forEach(send -> send.setFailure(failure));
      failedSends.addAll(expiredSends);
    }
    reportFailures();
  }

  private ErrorCode getTimeoutCode() {
    return lastFailure == null ? ErrorCode.TIMEOUT : lastFailure.getErrorCode();
  }

  private String describeTimeout() {
    if (lastFailure != null && lastFailure.isDenial()) {
      return lastFailure.getMessage();
    }
    return "send to group "
        + groupId
        + " timed out after "
        + Units.formatDuration(sendTimeout)
        + ": "
        + (lastFailure == null ? "no response" : lastFailure.getMessage());
  }

  /** Returns the batches that are certainly not stored to the buffer. The epoch must end next. */
  private void returnUnstoredBatches() {
    long possiblyStoredCount = window.stream().takeWhile(SequencedBatch::mayBeStored).count();
    while (window.size() > possiblyStoredCount) {
      buffer.returnBatch(groupId, window.removeLast().batch);
    }
  }

  private void abandonWindow(ErrorCode errorCode, String message) {
    // Once one batch is certainly not stored, none of its successors can be.
    boolean possiblyStored = true;
    while (!window.isEmpty()) {
      SequencedBatch entry = window.remove();
      possiblyStored &= entry.mayBeStored();
      failBatch(
          entry.batch,
          possiblyStored
              ? new SendOutcomeUnknownException(errorCode, message)
              : new SendRefusedException(errorCode, message));
    }
    beginEpoch();
  }

  private void beginEpoch() {
    epoch++;
    epochConfirmed = false;
    requestsInFlight = 0;
    retryPending = false;
  }

  private void failBatch(Batch batch, PomeloException failure) {
    batch.getSends().forEach(send -> send.setFailure(failure));
    failedSends.addAll(batch.getSends());
    buffer.releaseBatch(groupId, batch);
  }

  private void reportFailures() {
    if (!window.isEmpty() || isLoadingRoutes) {
      return;
    }
    if (buffer.isOutdated(groupId)) {
      rerouteSends();
    }
    if (failedSends.isEmpty()) {
      return;
    }
    if (failedSends.stream().anyMatch(send -> send.isRejectedWith(ErrorCode.QUEUE_SEALED))) {
      isLoadingRoutes = true;
      Duration delay = rerouteBackoff.recordRefusal(runtime.getClock().getMonotonicMs());
      if (delay.isZero()) {
        loadRoutes();
      } else {
        runtime.schedule(delay, this::loadRoutes);
      }
    } else {
      buffer.failSends(groupId, failedSends);
      failedSends.clear();
    }
  }

  private void loadRoutes() {
    cluster
        .getMetadataCache()
        .refreshFrom(
            leader.getLeaderId(),
            () -> {
              isLoadingRoutes = false;
              for (ShardMove move : cluster.getMetadataCache().getMetadata().getShards().moves()) {
                if (move.isPending() && move.sourceGroupId() == groupId) {
                  targetListener.accept(move.targetGroupId());
                }
              }
              rerouteSends();
              sendBatches();
            });
  }

  private void rerouteSends() {
    buffer.rerouteSends(groupId, failedSends);
    failedSends.clear();
  }
}
