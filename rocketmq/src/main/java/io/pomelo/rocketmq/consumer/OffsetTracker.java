package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.rocketmq.consumer.ClientOffsets.Queried;
import io.pomelo.rocketmq.consumer.ClientOffsets.Refused;
import io.pomelo.rocketmq.consumer.ClientOffsets.Replaying;
import io.pomelo.rocketmq.consumer.ClientOffsets.Reset;
import io.pomelo.rocketmq.consumer.ClientOffsets.State;
import io.pomelo.rocketmq.consumer.ClientOffsets.Unstarted;
import io.pomelo.rocketmq.consumer.ClientPositions.Position;
import io.pomelo.rocketmq.consumer.OffsetCommitter.Origin;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records each connection's requests, passes its offsets to the leader, and moves the clients that
 * the leader does not know. {@link PullResolver} asks the leader about the others.
 */
final class OffsetTracker {
  /** The holder id of a consumer that commits before its connection's first heartbeat. */
  private static final long UNIDENTIFIED_CONSUMER = -1;

  private static final int RESET_CONSUMER_CLIENT_OFFSET = 220;

  /** A 4.x client reports its old offset for 10 s after another node has announced a reset. */
  private static final long ANNOUNCEMENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(12);

  /** A client reports all its queues in one burst, and pauses for 10 s at each reset request. */
  private static final Duration RESET_BATCH_DELAY = Duration.ofMillis(200);

  /**
   * A lite-pull consumer commits every 5 s, and reports that every 5 s from 10 s after its start.
   */
  private static final long MAX_REPLAY_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(20);

  /**
   * Bounds the time for which the gaps of a split queue keep its offset, and thus its children,
   * behind.
   */
  private static final Duration GAP_COMMIT_WAIT = Duration.ofSeconds(1);

  /** Has the position of requests that name no consumer group. */
  private static final String NO_GROUP = "";

  /** Clients renew their locks every 20 s. After a longer interval, a lock may have expired. */
  private static final long MAX_RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(25);

  /** The time in which a client receives a reset request, and discards its buffer. */
  private static final long BUFFER_DISCARD_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Exceeds the 5 s in which a client commits the offset of each queue that it has. */
  private static final long COMMIT_OBSERVATION_NANOS = TimeUnit.SECONDS.toNanos(6);

  private record ResetRecipient(ClientSession session, String group, String topic) {}

  private final Gateway gateway;
  private final ClientOffsets clientOffsets;
  private final ClientPositions positions;
  private final OffsetCommitter committer;
  private final Consumer<LocalQueue> resetListener;
  private final Consumer<String> rebalancer;
  private final Map<ResetRecipient, Map<MessageQueue, Long>> unsentResets = new HashMap<>();

  /**
   * {@code resetListener} receives each queue in which a client has to be moved, and {@code
   * rebalancer} each group that may lock further queues.
   */
  OffsetTracker(
      Gateway gateway,
      ClientOffsets clientOffsets,
      long maxPositionCount,
      Consumer<LocalQueue> resetListener,
      Consumer<String> rebalancer) {
    this.rebalancer = rebalancer;
    this.gateway = gateway;
    this.clientOffsets = clientOffsets;
    this.resetListener = resetListener;
    positions = new ClientPositions(maxPositionCount);
    committer =
        new OffsetCommitter(
            gateway,
            this::handleRefusal,
            origin -> getPosition(origin).isResuming = false,
            this::completeSplit);
  }

  OffsetCommitter getCommitter() {
    return committer;
  }

  /** Notes that the client replaces its offset with the group's. */
  void recordQuery(Origin origin) {
    clearState(origin);
    Position position = getPosition(origin);
    position.stableId = origin.queue().getStableId();
    position.reportedOffset = -1;
    position.rewoundOffset = -1;
    position.hasQueried = true;
    position.isResuming = false;
    position.cursor.clearAnswer();
    if (position.served != null) {
      position.served.discardBuffer();
    }
  }

  void recordQueryResult(Origin origin, long offset) {
    getPosition(origin).queriedOffset = offset;
  }

  /**
   * Notes a query for the queue's lowest offset, with which a client validates each seek. {@code
   * logPosition} is that of the answer in the broker group of {@code queue}.
   */
  void recordRangeQuery(ClientSession session, LocalQueue queue, long logPosition) {
    Position position = getRangeQueries(session, queue);
    position.stableId = queue.getStableId();
    position.requestedNanos = OptionalLong.of(gateway.getMonotonicNanos());
    position.hasQueried = true;
    position.rangeQueryGroupId = queue.getGroupId();
    position.rangeQueryPosition = logPosition;
  }

  /** Returns whether the connection may have sent a seek in {@code queue}. */
  boolean hasQueriedRange(ClientSession session, LocalQueue queue) {
    Position position = getRangeQueries(session, queue);
    return position.hasQueried && position.belongsTo(queue);
  }

  /** Returns the connection's last range query if it is later than the pull in {@code position}. */
  @Nullable Position findNewRangeQuery(ClientSession session, LocalQueue queue, Position position) {
    Position range = getRangeQueries(session, queue);
    if (range.requestedNanos.isEmpty() || !range.belongsTo(queue)) {
      return null;
    }
    long queryNanos = range.requestedNanos.getAsLong();
    return queryNanos - position.requestedNanos.orElse(queryNanos) >= 0 ? range : null;
  }

  /** A seek discards the buffer, and shows only as a range query if it ends at the pull offset. */
  private void discardBufferAfterSeek(Origin origin, Position position) {
    if (position.served != null
        && !position.isPushConsumer
        && findNewRangeQuery(origin.session(), origin.queue(), position) != null) {
      position.served.discardBuffer();
    }
  }

  private Position getRangeQueries(ClientSession session, LocalQueue queue) {
    return positions.getPosition(session, NO_GROUP, queue);
  }

  /**
   * Notes a granted lock. A client that had lost it unknowingly sends no offset query, and repeats
   * messages that the group has committed. Its successor must continue where that replay ends.
   */
  void recordLock(ClientSession session, String group, LocalQueue queue) {
    Position position = positions.getPosition(session, group, queue);
    long nowNanos = gateway.getMonotonicNanos();
    position.isResuming |=
        position.lockedNanos.isEmpty()
            || nowNanos - position.lockedNanos.getAsLong() > MAX_RENEWAL_INTERVAL_NANOS;
    position.lockedNanos = OptionalLong.of(nowNanos);
    position.lacksBufferReport = false;
  }

  /** Notes that the client has discarded its buffer of {@code queue}. */
  void recordUnlock(ClientSession session, String group, LocalQueue queue) {
    positions.getPosition(session, group, queue).lockedNanos = OptionalLong.empty();
  }

  /**
   * Returns whether the client may lock {@code queue}. If it has lost the lock unknowingly, others
   * may be running the keys that its buffer has from before a split. It must discard that first.
   */
  CompletableFuture<Boolean> admitLock(ClientSession session, String group, LocalQueue queue) {
    if (!queue.metadata().isSealed() && !gateway.getQueues().getTopicOf(queue).mayHaveSplits()) {
      return CompletableFuture.completedFuture(true);
    }
    Position position = positions.getPosition(session, group, queue);
    long nowNanos = gateway.getMonotonicNanos();
    if (nowNanos - position.discardDeadlineNanos.orElse(nowNanos) < 0) {
      return CompletableFuture.completedFuture(false);
    }
    if (position.lockedNanos.isPresent()
        && nowNanos - position.lockedNanos.getAsLong() <= MAX_RENEWAL_INTERVAL_NANOS) {
      return CompletableFuture.completedFuture(true);
    }
    return gateway
        .readOffsets(queue, group)
        .thenCompose(
            state ->
                findOutdatedBuffer(session, group, queue, state)
                    .thenApply(
                        isOutdated -> {
                          if (isOutdated) {
                            requestBufferDiscard(
                                session, group, queue, Math.max(0, state.offsets().watermark()));
                          }
                          return !isOutdated;
                        }))
        .exceptionally(_ -> false);
  }

  private void requestBufferDiscard(
      ClientSession session, String group, LocalQueue queue, long groupOffset) {
    Position position = positions.getPosition(session, group, queue);
    long delayNanos = BUFFER_DISCARD_NANOS;
    if (position.lacksBufferReport) {
      position.reportedOffset = -1;
      delayNanos = COMMIT_OBSERVATION_NANOS;
    }
    position.lockedNanos = OptionalLong.empty();
    position.discardDeadlineNanos = OptionalLong.of(gateway.getMonotonicNanos() + delayNanos);
    moveClient(session, group, queue, groupOffset);
    sendReset(session, group, queue);
  }

  /**
   * A client that does not support the report is taken to have a buffer, until it has been sent a
   * reset and has committed no outdated offset since.
   */
  private CompletableFuture<Boolean> findOutdatedBuffer(
      ClientSession session, String group, LocalQueue queue, GetOffsetsResponse state) {
    long sharedEndOffset =
        queue.metadata().isSealed()
            ? state.offsets().watermark()
            : state.ancestry().lastSplitOffset();
    if (state.isLocked() || sharedEndOffset <= 0) {
      return CompletableFuture.completedFuture(false);
    }
    Position position = positions.getPosition(session, group, queue);
    if (position.lockedNanos.isPresent()) {
      return CompletableFuture.completedFuture(position.reportedOffset < sharedEndOffset);
    }
    if (position.lacksBufferReport) {
      return CompletableFuture.completedFuture(
          position.reportedOffset >= 0 && position.reportedOffset < sharedEndOffset);
    }
    return ConsumerReport.fetchOffsetsIfSupported(session, group, queue.topic().name())
        .thenCombine(
            gateway.getOffsetBases().loadBase(queue),
            (offsets, base) -> {
              position.lacksBufferReport = offsets.isEmpty();
              return offsets.isEmpty()
                  || offsets.get().getOrDefault(queue.toMessageQueue(), Long.MAX_VALUE)
                      < base + sharedEndOffset;
            });
  }

  private void addPushCommit(Origin origin, Position position, long holderId, long offset) {
    if (position.isResuming) {
      committer.addResumption(origin, offset);
    } else {
      committer.addCommit(origin, holderId, offset);
    }
  }

  /** Commits what a pull implies. {@code commitOffset} is negative if the pull carries none. */
  void recordPull(Pull pull, Origin origin, long commitOffset) {
    Position position = getPosition(origin);
    // What is known of skipped messages holds only while each pull continues the previous one.
    if (!position.belongsTo(pull.getQueue()) || pull.getOffset() != position.nextOffset) {
      position.skippedFromOffset = -1;
    }
    if (!position.belongsTo(pull.getQueue())) {
      clearState(origin);
      position.served = null;
      position.stableId = pull.getQueue().getStableId();
      // Any other offset was obtained through another node.
      if (pull.getOffset() > 0
          && (pull.getOffset() == position.requestedOffset
              || pull.getOffset() == position.nextOffset)) {
        moveClient(origin.session(), origin.group(), origin.queue(), 0);
      }
    }
    switch (findState(origin)) {
      case Reset reset -> {
        if (reset.isAnnounced()) {
          followReset(origin, pull, reset, position);
        }
      }
      case Unstarted unstarted -> {
        clearState(origin);
        pull.rewindTo(unstarted.maxOffset());
        committer.addStart(origin, pull.getOffset());
      }
      case Queried queried -> confirmQuery(origin, queried, pull.isFromPushConsumer());
      case Refused _ -> clearState(origin);
      case null, default -> {}
    }
    if (pull.getOffset() == 0 && position.isUnused()) {
      markStarted(origin);
    }
    position.isPushConsumer = pull.isFromPushConsumer();
    position.requestedOffset = pull.getOffset();
    HashRange hashRange = pull.getQueue().metadata().hashRange();
    discardBufferAfterSeek(origin, position);
    if (position.served == null) {
      position.served = new ServedOffsets(hashRange, pull.getOffset());
    }
    position.served.recordPull(hashRange, pull.getOffset(), origin.source().sequence());
    // A client commits the offsets after its last message only at a response that finds its buffer
    // empty.
    if (commitOffset >= 0
        && commitOffset < pull.getOffset()
        && !position.served.endsWithMessage()
        && gateway.getQueues().getTopicOf(pull.getQueue()).mayHaveSplits()) {
      pull.limitWait(GAP_COMMIT_WAIT);
    }
    position.requestedNanos = OptionalLong.of(pull.getArrivalNanos());
    if (position.reportedOffset < 0 && position.hasQueried) {
      position.reportedOffset = pull.getOffset();
    }
    if (commitOffset >= 0 && admitCommit(origin, position, commitOffset)) {
      addPushCommit(origin, position, origin.session().getHolderId(), commitOffset);
    }
    committer.flushStarts(pull.getGroup());
  }

  /**
   * If a replay ends among the stale offsets, the client's report of its end equals an outdated
   * one. The replay therefore pauses below them, until the client has reported that progress.
   */
  void pauseReplay(Origin origin, Pull pull) {
    if (!pull.isLitePull() || !(findState(origin) instanceof Replaying replaying)) {
      return;
    }
    Position position = getPosition(origin);
    if (position.endOffset < replaying.staleOffsets().endOffset()) {
      long stopOffset = replaying.staleOffsets().firstOffset() - 1;
      long nowNanos = gateway.getMonotonicNanos();
      if (pull.getOffset() < stopOffset) {
        position.pauseDeadlineNanos = OptionalLong.of(nowNanos + MAX_REPLAY_PAUSE_NANOS);
      }
      if (nowNanos - position.pauseDeadlineNanos.orElse(nowNanos) < 0) {
        pull.setStopOffset(stopOffset);
      }
    }
  }

  /** Notes the offset at which the response to {@code pull} lets the client continue. */
  void recordResponse(Pull pull) {
    Position position = getPosition(pull);
    if (position.belongsTo(pull.getQueue())) {
      // A seek abandons a pull, whose response the client discards.
      if (!pull.isLitePull()
          || !position.requestedNanos.equals(OptionalLong.of(pull.getArrivalNanos()))) {
        position.skippedFromOffset = -1;
      } else if (pull.getDeliveredEndOffset() >= 0) {
        position.skippedFromOffset = pull.getDeliveredEndOffset();
        position.skippedRangeCheck = null;
      } else if (position.skippedFromOffset < 0) {
        position.skippedFromOffset = position.requestedOffset;
        position.skippedRangeCheck = new SkippedRangeCheck(position);
      }
      if (pull.getDeliveredEndOffset() >= 0
          && position.requestedOffset < position.reportedOffset
          && (position.rewoundOffset < 0 || position.requestedOffset < position.rewoundOffset)) {
        position.rewoundOffset = position.requestedOffset;
      }
      position.nextOffset = pull.getOffset();
      position.cursor.recordResponse(gateway.getMonotonicNanos());
      if (position.served != null && position.requestedNanos.orElse(0) == pull.getArrivalNanos()) {
        // A split since the pull's arrival has narrowed the keys of its response.
        position.served.updateRun(pull.getQueue().metadata().hashRange(), position.requestedOffset);
        position.served.recordResponse(pull.getOffset(), pull.getDeliveredEndOffset());
      }
    }
  }

  /** Commits the offset of an update request, unless it is outdated. */
  void recordUpdate(Origin origin, long offset, boolean isOneWay) {
    Position position = getPosition(origin);
    long holderId = origin.session().getHolderId();
    // Tools wait for the response. Only their commits may override a reset.
    boolean isTool = holderId == CommitOffsetsRequest.NO_HOLDER && !isOneWay;
    if (!isTool
        && !position.belongsTo(origin.queue())
        && offset <= Math.max(position.nextOffset, position.requestedOffset)) {
      return;
    }
    ConsumerData consumer = origin.session().findConsumer(origin.group());
    boolean isPush =
        consumer == null ? position.isPushConsumer && !isTool : consumer.isPushConsumer();
    State state = findState(origin);
    if (state instanceof Queried queried) {
      confirmQuery(origin, queried, false);
    } else if (isPush
        && state instanceof Reset reset
        && gateway.getMonotonicNanos() - reset.noticedNanos() > ANNOUNCEMENT_TIMEOUT_NANOS) {
      sendReset(origin.session(), origin.group(), origin.queue());
    }
    // A client's own reports are one-way, so the application has chosen this offset.
    if (!isOneWay && position.isUnused()) {
      markStarted(origin);
    }
    if (admitCommit(origin, position, offset)) {
      // Pull consumers and tools seek. A push consumer's lower offset is only outdated.
      long committerId =
          holderId == CommitOffsetsRequest.NO_HOLDER && isOneWay ? UNIDENTIFIED_CONSUMER : holderId;
      if (isPush) {
        addPushCommit(origin, position, committerId, offset);
      } else {
        // A lite-pull consumer's offset follows only the messages that it has polled.
        boolean isStale = findState(origin) instanceof Replaying;
        long endOffset =
            isOneWay
                    && !isStale
                    && offset == position.skippedFromOffset
                    && position.belongsTo(origin.queue())
                ? Math.max(offset, position.nextOffset)
                : offset;
        committer.addPullCommit(origin, committerId, endOffset, /* isUnverified= */ isOneWay);
        if (state instanceof Replaying && !isStale) {
          // This commit ends the replay in the log, so a later one must not replace it.
          var _ = committer.flushCommits(origin.group());
        }
      }
    }
  }

  /** Makes the client's next pull of {@code queue} continue at {@code offset}. */
  void moveClient(ClientSession session, String group, LocalQueue queue, long offset) {
    Position position = positions.getPosition(session, group, queue);
    position.cursor.clearAnswer();
    position.skippedFromOffset = -1;
    clientOffsets.setState(
        session, group, queue, new Reset(offset, false, gateway.getMonotonicNanos()));
  }

  /** Makes the client's next pull of {@code queue} ask the leader where it continues. */
  void markRefused(ClientSession session, String group, LocalQueue queue) {
    clientOffsets.setState(session, group, queue, new Refused(gateway.getMonotonicNanos()));
  }

  /** Returns whether the client's commits may have been refused since {@code pull} arrived. */
  boolean isRefused(Pull pull) {
    return clientOffsets.findState(pull.getSession(), pull.getGroup(), pull.getQueue())
        instanceof Refused;
  }

  /**
   * Returns whether a reset awaits a pull, but the client may have abandoned this one in a seek,
   * and would discard its response.
   */
  boolean mayDiscardReset(Pull pull) {
    return findUnannouncedReset(pull.getSession(), pull.getGroup(), pull.getQueue()) != null
        && Stream.of(pull.getGroup(), NO_GROUP)
            .map(group -> positions.getPosition(pull.getSession(), group, pull.getQueue()))
            .anyMatch(
                position ->
                    position.requestedNanos.orElse(pull.getArrivalNanos()) - pull.getArrivalNanos()
                        > 0);
  }

  private @Nullable Reset findUnannouncedReset(
      ClientSession session, String group, LocalQueue queue) {
    return clientOffsets.findState(session, group, queue) instanceof Reset reset
            && !reset.isAnnounced()
        ? reset
        : null;
  }

  /** Returns, once, the offset to which the queue was reset since the client's last pull. */
  OptionalLong takeResetOffset(ClientSession session, String group, LocalQueue queue) {
    Reset reset = findUnannouncedReset(session, group, queue);
    if (reset != null) {
      clientOffsets.setState(session, group, queue, reset.toAnnounced());
      return OptionalLong.of(reset.offset());
    }
    return OptionalLong.empty();
  }

  /** Sends an unannounced reset, if there is one, to a push consumer that does not pull here. */
  void sendReset(ClientSession session, String group, LocalQueue queue) {
    var _ =
        gateway
            .getOffsetBases()
            .loadBase(queue)
            .thenAccept(
                base ->
                    takeResetOffset(session, group, queue)
                        .ifPresent(
                            offset ->
                                unsentResets
                                    .computeIfAbsent(
                                        new ResetRecipient(session, group, queue.topic().name()),
                                        this::startResetBatch)
                                    .put(queue.toMessageQueue(), base + offset)));
  }

  private Map<MessageQueue, Long> startResetBatch(ResetRecipient recipient) {
    Map<MessageQueue, Long> offsets = new HashMap<>();
    gateway
        .getRuntime()
        .schedule(
            RESET_BATCH_DELAY,
            () -> {
              unsentResets.remove(recipient);
              recipient
                  .session()
                  .getConnection()
                  .sendOneWay(
                      RESET_CONSUMER_CLIENT_OFFSET,
                      Map.of(
                          "topic",
                          recipient.topic(),
                          "group",
                          recipient.group(),
                          "timestamp",
                          "0",
                          "isForce",
                          "true"),
                      RemotingResponse.ofOffsetTable(offsets).bodyParts());
            });
    return offsets;
  }

  /**
   * Lets a push consumer start without a query. Offset 0 changes no progress, and confirms no
   * reset.
   */
  private void markStarted(Origin origin) {
    ConsumerData consumer = origin.session().findConsumer(origin.group());
    if (consumer != null
        && consumer.isPushConsumer()
        && consumer.isClustering()
        && findState(origin) == null) {
      committer.addCommit(origin, origin.session().getHolderId(), 0);
      var _ = committer.flushCommits(origin.group());
    }
  }

  private void confirmQuery(Origin origin, Queried queried, boolean isPushConsumer) {
    clearState(origin);
    if (queried.requiresConfirmation() || isPushConsumer) {
      committer.addStart(origin, queried.offset());
    }
  }

  /** Handles the first pull after the announcement of {@code reset}. */
  private void followReset(Origin origin, Pull pull, Reset reset, Position position) {
    clearState(origin);
    ConsumerData consumer = origin.session().findConsumer(origin.group());
    // A start would create a subscription, which a broadcast consumer never advances.
    if (consumer == null || !consumer.isClustering()) {
      return;
    }
    if (!consumer.isPushConsumer()) {
      // Other nodes do not know the stale offsets, so they must refuse the client's commits.
      committer.addStart(origin.withoutClientId(), reset.offset());
      position.pauseDeadlineNanos = OptionalLong.empty();
      setState(
          origin,
          new Replaying(
              position.findStaleOffsets(position.requestedOffset),
              origin.source().sequence(),
              /* isLogged= */ false));
    } else if (pull.getOffset() == reset.offset()) {
      committer.addStart(origin, reset.offset());
    }
  }

  /**
   * Returns false if {@code offset} may predate a move by this node. Also commits a current offset
   * in the queue's new children.
   */
  private boolean admitCommit(Origin origin, Position position, long offset) {
    if (offset != position.reportedOffset) {
      position.rewoundOffset = -1;
    }
    position.reportedOffset = offset;
    State state = findState(origin);
    if (state instanceof Replaying replaying) {
      if (replaying.staleOffsets().containsOffset(offset)) {
        if (replaying.isLogged()) {
          return true;
        }
        // Offset 0 changes no progress, but its refusal reveals a further reset.
        committer.addCommit(origin.withoutClientId(), origin.session().getHolderId(), 0);
        return false;
      }
      clearState(origin);
    }
    if (state instanceof Reset) {
      return false;
    }
    discardBufferAfterSeek(origin, position);
    ServedOffsets.Handled handled =
        position.served == null || !position.belongsTo(origin.queue())
            ? null
            : position.served.recordCommit(origin.queue().metadata().hashRange(), offset);
    if (handled != null) {
      committer.addChildCommits(origin, handled);
    }
    return true;
  }

  private void completeSplit(Origin origin, ServedOffsets.Handled handled) {
    ServedOffsets served = getPosition(origin).served;
    if (served != null) {
      served.completeSplit(handled);
    }
    rebalancer.accept(origin.group());
  }

  /** The leader has refused a commit, and expects the client at {@code expectedOffset}. */
  private void handleRefusal(Origin origin, long expectedOffset) {
    ConsumerData consumer = origin.session().findConsumer(origin.group());
    if (consumer == null || !consumer.isClustering()) {
      return;
    }
    State state = findState(origin);
    if (state == null
        || (state instanceof Replaying replaying
            && origin.source().sequence() - replaying.sequence() >= 0)) {
      markRefused(origin.session(), origin.group(), origin.queue());
      resetListener.accept(origin.queue());
    } else if (state instanceof Refused refused
        && consumer.isPushConsumer()
        && gateway.getMonotonicNanos() - refused.noticedNanos() > ANNOUNCEMENT_TIMEOUT_NANOS) {
      moveClient(origin.session(), origin.group(), origin.queue(), expectedOffset);
      sendReset(origin.session(), origin.group(), origin.queue());
    }
  }

  Position getPosition(Pull pull) {
    return positions.getPosition(pull.getSession(), pull.getGroup(), pull.getQueue());
  }

  private Position getPosition(Origin origin) {
    return positions.getPosition(origin.session(), origin.group(), origin.queue());
  }

  @Nullable State findState(Origin origin) {
    return clientOffsets.findState(origin.session(), origin.group(), origin.queue());
  }

  void setState(Origin origin, State state) {
    clientOffsets.setState(origin.session(), origin.group(), origin.queue(), state);
  }

  void clearState(Origin origin) {
    clientOffsets.clearState(origin.session(), origin.group(), origin.queue());
  }
}
