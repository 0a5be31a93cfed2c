package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.connector.cluster.ConcurrencyLimit;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.ResolvePullRequest;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.protocol.consumer.ResolvePullRequest.History;
import io.pomelo.protocol.consumer.ResolvePullRequest.OffsetSource;
import io.pomelo.protocol.consumer.ResolvePullResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.rocketmq.consumer.ClientOffsets.Refused;
import io.pomelo.rocketmq.consumer.ClientOffsets.Replaying;
import io.pomelo.rocketmq.consumer.ClientOffsets.Reset;
import io.pomelo.rocketmq.consumer.ClientOffsets.State;
import io.pomelo.rocketmq.consumer.ClientPositions.Position;
import io.pomelo.rocketmq.consumer.OffsetCommitter.Origin;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader whether a pull moves its client, and which messages it omits. The connection only
 * states what has preceded the pull; see journal/remoting-positions.md.
 */
final class PullResolver {
  private static final int MAX_CONCURRENT_REQUESTS = 256;

  /** A consumer that seeks to one offset this often in a row is retrying a failed message. */
  private static final int LOOP_SEEK_COUNT = 3;

  /** A client that does not report its offsets in this time is served as a tool is. */
  private static final Duration OFFSET_TABLE_TIMEOUT = Duration.ofSeconds(1);

  private static final QueueProgress NOTHING_OMITTED = new QueueProgress(0, List.of());

  /**
   * What the connection knew when a pull arrived.
   *
   * @param isContinuation whether the pull has the offset of the previous response
   */
  record Arrival(History history, boolean isContinuation) {}

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final OffsetTracker tracker;
  private final Map<Integer, ConcurrencyLimit> requestsByGroupId = new HashMap<>();

  PullResolver(Gateway gateway, SessionRegistry sessions, OffsetTracker tracker) {
    this.sessions = sessions;
    this.gateway = gateway;
    this.tracker = tracker;
  }

  /** It must precede {@link OffsetTracker#recordPull}. */
  Arrival recordArrival(Pull pull, Origin origin) {
    Position position = tracker.getPosition(pull);
    State state = tracker.findState(origin);
    boolean isSameQueue = position.belongsTo(pull.getQueue());
    boolean isContinuation = isSameQueue && pull.getOffset() == position.nextOffset;
    Position range =
        pull.isFromPushConsumer()
            ? null
            : tracker.findNewRangeQuery(pull.getSession(), pull.getQueue(), position);
    History unanswered = position.cursor.getUnanswered();
    History history;
    if (unanswered != null
        && isSameQueue
        && range == null
        && pull.getOffset() == position.requestedOffset) {
      history =
          new History(
              unanswered.offsetSource(),
              unanswered.rangeQueryPosition(),
              position.findStaleOffsets(pull.getOffset()),
              unanswered.isRefused() || state instanceof Refused,
              position.reportedOffset >= 0);
    } else {
      // Log positions of two broker groups are not comparable.
      long rangeQueryPosition =
          range != null && range.rangeQueryGroupId == pull.getQueue().getGroupId()
              ? range.rangeQueryPosition
              : 0;
      history =
          new History(
              classifyOffset(pull, position, state, isContinuation, range != null),
              rangeQueryPosition,
              position.findStaleOffsets(pull.getOffset()),
              state instanceof Refused,
              position.reportedOffset >= 0);
    }
    position.queriedOffset = -1;
    return new Arrival(history, isContinuation);
  }

  /** A lite-pull consumer validates each seek with a range query, and so does a failed one. */
  private static OffsetSource classifyOffset(
      Pull pull,
      Position position,
      @Nullable State state,
      boolean isContinuation,
      boolean followsRangeQuery) {
    long offset = pull.getOffset();
    boolean isSeek = followsRangeQuery && pull.isLitePull() && !isContinuation;
    if (isSeek) {
      position.seekCount =
          offset == position.seekOffset ? Math.min(position.seekCount + 1, LOOP_SEEK_COUNT) : 1;
      position.seekOffset = offset;
    }
    if (!position.hasQueried && position.requestedOffset < 0) {
      return isSeek || (followsRangeQuery && position.isUnused())
          ? OffsetSource.FIRST_SEEK
          : OffsetSource.APPLICATION;
    }
    if (isSeek) {
      return position.seekCount < LOOP_SEEK_COUNT ? OffsetSource.SEEK : OffsetSource.REPEATED_SEEK;
    }
    // Another pull consumer's replay from the queried offset looks like the query's continuation.
    boolean isFromResponse =
        isContinuation
            || (pull.isLitePull() && offset == position.queriedOffset)
            || (state instanceof Reset reset && offset == reset.offset());
    if (isFromResponse && !followsRangeQuery) {
      return OffsetSource.RESPONSE;
    }
    return offset == position.queriedOffset ? OffsetSource.QUERY : OffsetSource.UNKNOWN;
  }

  /**
   * Returns null if {@code pull} can be served at once, or else a future of the leader's answer. It
   * must follow {@link OffsetTracker#recordPull}.
   */
  @Nullable CompletableFuture<Void> resolvePull(Pull pull, Origin origin, Arrival arrival) {
    History history = arrival.history();
    ReadCursor cursor = tracker.getPosition(pull).cursor;
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    // A broadcast group may still have the subscription of its time as a clustering one.
    boolean isBroadcast =
        consumer == null ? sessions.isBroadcastGroup(pull.getGroup()) : !consumer.isClustering();
    if (isBroadcast || tracker.findState(origin) instanceof Reset) {
      cursor.clearAnswer();
      return null;
    }
    boolean isLogged = gateway.getMetadata().getShards().isEnabled();
    QueueProgress omitted = cursor.getOmitted();
    if (arrival.isContinuation() && !history.isRefused() && omitted != null) {
      // Below format version 4, a commit drops the ranges, so only this cursor still has them.
      boolean isCached =
          cursor.isUnrestricted(pull.getOffset(), gateway.getMonotonicNanos())
              || (!isLogged && history.offsetSource() == OffsetSource.RESPONSE);
      if (isCached) {
        omitOffsets(pull, omitted);
        tracker.pauseReplay(origin, pull);
        return null;
      }
    }
    cursor.recordRequest(history);
    return requestsByGroupId
        .computeIfAbsent(
            pull.getQueue().getGroupId(), _ -> new ConcurrencyLimit(MAX_CONCURRENT_REQUESTS))
        .submitOperation(
            pull.getSession(),
            () ->
                isLogged
                    ? askLeader(pull, origin, history)
                    : resolveLocally(pull, origin, history));
  }

  private CompletableFuture<Void> askLeader(Pull pull, Origin origin, History history) {
    return callOwner(pull, origin, history)
        .thenCompose(response -> verifyReplay(pull, origin, history, response))
        .thenAccept(response -> applyResponse(pull, origin, history, response))
        .exceptionallyCompose(
            failure ->
                // A broker group raises its format version shortly after the controller.
                Failures.unwrapFailure(failure) instanceof PomeloException e
                        && e.getErrorCode() == ErrorCode.UNSUPPORTED_REQUEST
                    ? resolveLocally(pull, origin, history)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Until its connection's first report, a pull consumer that an operator's change has passed sends
   * the same requests as a tool that reads history. Only the consumer has an offset below the
   * watermark in its memory, and the leader is then asked again as for one that has committed.
   */
  private CompletableFuture<ResolvePullResponse> verifyReplay(
      Pull pull, Origin origin, History history, ResolvePullResponse response) {
    long watermark = response.progress().watermark();
    if (response.isMoved()
        || pull.getOffset() >= watermark
        || pull.isFromPushConsumer()
        || pull.isLitePull()
        || history.hasCommitted()) {
      return CompletableFuture.completedFuture(response);
    }
    MessageQueue queue = pull.getQueue().toMessageQueue();
    CompletableFuture<Boolean> isBehind =
        ClientOffsetTable.fetchOffsets(pull.getSession(), pull.getGroup(), queue.topic())
            .thenApply(
                offsets ->
                    offsets.getOrDefault(queue, Long.MAX_VALUE) < pull.getOffsetBase() + watermark);
    gateway.getRuntime().schedule(OFFSET_TABLE_TIMEOUT, () -> isBehind.complete(false));
    History committed =
        new History(OffsetSource.RESPONSE, 0, history.staleOffsets(), history.isRefused(), true);
    return isBehind.thenCompose(
        isConsumer ->
            isConsumer
                ? callOwner(pull, origin, committed)
                : CompletableFuture.completedFuture(response));
  }

  private CompletableFuture<ResolvePullResponse> callOwner(
      Pull pull, Origin origin, History history) {
    return gateway
        .getOwners()
        .callOwner(pull.getQueue(), owner -> sendRequest(pull, origin, history, owner));
  }

  private CompletableFuture<ResolvePullResponse> sendRequest(
      Pull pull, Origin origin, History history, LocalQueue owner) {
    History stated =
        owner.getGroupId() == origin.queue().getGroupId()
            ? history
            : new History(
                history.offsetSource(),
                0,
                history.staleOffsets(),
                history.isRefused(),
                history.hasCommitted());
    ConsumerKind pullKind = pull.isLitePull() ? ConsumerKind.LITE_PULL : ConsumerKind.PULL;
    return gateway.callLeader(
        owner.getGroupId(),
        new Call<>(
            FrameType.RESOLVE_PULL,
            new ResolvePullRequest(
                pull.getGroup(),
                owner.metadata().openedVersion(),
                owner.getQueueId(),
                origin.source(),
                pull.isFromPushConsumer() ? ConsumerKind.PUSH : pullKind,
                pull.getOffset(),
                stated),
            ResolvePullResponse::decode));
  }

  private void applyResponse(
      Pull pull, Origin origin, History history, ResolvePullResponse response) {
    Position position = tracker.getPosition(pull);
    State state = tracker.findState(origin);
    if (response.isMoved()) {
      pull.moveTo(response.progress().watermark());
      position.cursor.clearAnswer();
      position.skippedFromOffset = -1;
      if (state instanceof Replaying || state instanceof Refused) {
        tracker.clearState(origin);
      }
      return;
    }
    boolean isNewReplay =
        state == null
            || (state instanceof Replaying known
                && !known.staleOffsets().equals(response.staleOffsets()));
    if (isNewReplay && !response.staleOffsets().isEmpty()) {
      position.pauseDeadlineNanos = OptionalLong.empty();
      tracker.setState(
          origin,
          new Replaying(response.staleOffsets(), origin.source().sequence(), /* isLogged= */ true));
    }
    List<OffsetRange> ranges = response.progress().ranges();
    servePull(
        pull, origin, history, ranges.isEmpty() ? NOTHING_OMITTED : new QueueProgress(0, ranges));
  }

  /**
   * Below format version 4, the leader neither stores moves nor orders seeks, so every change
   * prevails over a running consumer's seek.
   */
  private CompletableFuture<Void> resolveLocally(Pull pull, Origin origin, History history) {
    return gateway
        .readOffsets(pull.getQueue(), pull.getGroup())
        .thenCompose(
            state -> {
              long watermark = Math.max(0, state.offsets().watermark());
              boolean isChanged = state.isReset() || state.requiresConfirmation();
              if (isChanged && isOwnStart(pull, history, state)) {
                tracker.getCommitter().addStart(origin, watermark);
                return tracker
                    .getCommitter()
                    .flushCommits(origin.group(), List.of(origin.queue()))
                    .thenRun(
                        () -> {
                          // The leader may have refused a report that preceded this pull.
                          if (tracker.findState(origin) instanceof Refused) {
                            tracker.clearState(origin);
                          }
                          servePull(pull, origin, history, NOTHING_OMITTED);
                        });
              }
              if (history.isRefused()) {
                tracker.moveClient(origin.session(), origin.group(), origin.queue(), watermark);
              } else {
                boolean omitsRanges =
                    pull.getOffset() >= watermark
                        && (pull.isFromPushConsumer()
                            || (isChanged && history.offsetSource() == OffsetSource.RESPONSE));
                servePull(
                    pull,
                    origin,
                    history,
                    new QueueProgress(0, omitsRanges ? state.progress().ranges() : List.of()));
              }
              return CompletableFuture.allOf();
            });
  }

  /** Returns whether a new consumer starts with a seek, or at an offset that it has stored. */
  private static boolean isOwnStart(Pull pull, History history, GetOffsetsResponse state) {
    boolean isSeek = history.offsetSource() == OffsetSource.FIRST_SEEK;
    if (pull.isFromPushConsumer()
        || (!isSeek && history.offsetSource() != OffsetSource.APPLICATION)) {
      return false;
    }
    long watermark = state.offsets().watermark();
    boolean maySkip =
        pull.getOffset() > watermark
            && (!pull.isLitePull() || (state.isReset() && state.restoreGeneration() != 0));
    return (!state.isReset() && pull.getOffset() < watermark)
        || (isSeek && !maySkip && !history.isRefused());
  }

  private void servePull(Pull pull, Origin origin, History history, QueueProgress omitted) {
    tracker.getPosition(pull).cursor.recordAnswer(history, pull.getOffset(), omitted);
    omitOffsets(pull, omitted);
    tracker.pauseReplay(origin, pull);
  }

  private static void omitOffsets(Pull pull, QueueProgress omitted) {
    if (pull.getOffset() < omitted.getEndOffset()) {
      pull.skipAcknowledged(omitted);
    }
  }
}
