package io.pomelo.broker.consumer.assignment;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.ResetConfirmations;
import io.pomelo.broker.consumer.state.SelfAssignment;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.CommitSource;
import io.pomelo.protocol.consumer.QueueProgress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies offset commits below format version 4, exactly as the earlier releases do. */
final class LegacyCommits {
  /**
   * Pull consumers may seek without an offset query, so they confirm a reset only for this long.
   */
  private static final long PULL_CONSUMER_CONFIRMATION_MS = TimeUnit.MINUTES.toMillis(5);

  private final GroupState state;

  LegacyCommits(GroupState state) {
    this.state = state;
  }

  /** Returns false if the client must be moved first. */
  boolean applyCommit(
      Subscription subscription,
      OffsetCommit commit,
      @Nullable CommitSource source,
      boolean isUnverified,
      long timeMs) {
    int queueId = commit.queueId();
    long watermark = subscription.getProgress().getWatermark(state.getDirectory().getSlot(queueId));
    SelfAssignment assignment = subscription.getSelfAssignment();
    boolean isAdmitted =
        (!assignment.isReset(queueId) || commit.followsReset(watermark))
            && (source == null
                || admitSource(assignment, commit, source, isUnverified, watermark, timeMs));
    if (isAdmitted) {
      assignment.markStarted(queueId);
      storeOffset(subscription, commit, watermark);
    }
    return isAdmitted;
  }

  /** Returns whether the client has derived {@code commit} from the queue's present progress. */
  private static boolean admitSource(
      SelfAssignment assignment,
      OffsetCommit commit,
      CommitSource source,
      boolean isUnverified,
      long watermark,
      long timeMs) {
    int queueId = commit.queueId();
    boolean maySeek = commit.allowsRewind() && !commit.isResumption();
    if (!assignment.requiresConfirmation(queueId)) {
      // A push consumer that has not started here has its offset from an earlier queue.
      return !assignment.isUnstarted(queueId)
          || watermark > 0
          || commit.offset() == 0
          || commit.isStart()
          || maySeek;
    }
    Map<Integer, ResetConfirmations> confirmationsByQueueId =
        assignment.getConfirmationsByQueueId();
    ResetConfirmations previous =
        confirmationsByQueueId.getOrDefault(queueId, new ResetConfirmations(timeMs, List.of()));
    if (maySeek
        && source.clientId() != CommitOffsetsRequest.NO_HOLDER
        && timeMs - previous.firstConfirmedMs() > PULL_CONSUMER_CONFIRMATION_MS) {
      confirmationsByQueueId.remove(queueId);
      return true;
    }
    ResetConfirmations confirmations = previous;
    if (commit.isStart()) {
      confirmations = commit.offset() <= watermark ? previous.withStart(source) : null;
    } else if (!commit.isFromTool()) {
      confirmations =
          previous.admitCommit(source, maySeek && !isUnverified && commit.offset() < watermark);
    }
    if (confirmations == null) {
      return false;
    }
    confirmationsByQueueId.put(queueId, confirmations);
    return true;
  }

  private void storeOffset(Subscription subscription, OffsetCommit commit, long watermark) {
    int slot = state.getDirectory().getSlot(commit.queueId());
    // A tool's commit requests a replay from its offset, even if that equals the watermark.
    boolean rewindsRanges =
        state.getFormatVersion() >= FormatVersion.V3
            && commit.isFromTool()
            && !commit.isResumption()
            && commit.offset() == watermark
            && !subscription.getProgress().getProgress(slot).ranges().isEmpty();
    if (rewindsRanges || (commit.allowsRewind() && commit.offset() < watermark)) {
      subscription.setProgress(slot, new QueueProgress(commit.offset(), List.of()));
      state.getDirectory().incrementSubscriptionVersion(subscription.getQueues().getTopicId());
    } else if (state.getFormatVersion() >= FormatVersion.V3 && commit.offset() > watermark) {
      // The consumer may be replaying the ranges. Its successor must not skip their remainder.
      subscription.replaceOffsets(slot, new QueueProgress(commit.offset(), List.of()));
    } else {
      subscription.raiseWatermark(slot, commit.offset());
    }
  }
}
