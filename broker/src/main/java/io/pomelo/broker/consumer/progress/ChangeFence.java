package io.pomelo.broker.consumer.progress;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.FencingToken;
import io.pomelo.protocol.inspection.SubscriptionId;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an abandoned attempt of an operator's request, which TCP or a relay may deliver much later,
 * from undoing a later change. The state is the leader's own, because no token outlasts its term.
 */
public final class ChangeFence {
  /** Stands for all queues of a subscription. */
  static final int ALL_QUEUES = -1;

  private static final int MAX_RECENT_CHANGES = 256;

  /** A client before version 0.3 sends no {@code token}. */
  public record FencedRequest<T>(T body, @Nullable FencingToken token) {
    public static <T> Function<ByteBuf, FencedRequest<T>> createDecoder(
        Function<ByteBuf, T> bodyDecoder) {
      return source ->
          new FencedRequest<>(
              bodyDecoder.apply(source), source.isReadable() ? FencingToken.decode(source) : null);
    }
  }

  private static final class Change {
    private final SubscriptionId subscription;
    private final int[] sortedQueueIds;

    Change(SubscriptionId subscription, int[] queueIds) {
      this.subscription = subscription;
      sortedQueueIds = Arrays.stream(queueIds).sorted().distinct().toArray();
    }

    boolean conflictsWith(Change other) {
      return subscription.equals(other.subscription)
          && (containsQueue(ALL_QUEUES)
              || other.containsQueue(ALL_QUEUES)
              || Arrays.stream(sortedQueueIds).anyMatch(other::containsQueue));
    }

    private boolean containsQueue(int queueId) {
      return Arrays.binarySearch(sortedQueueIds, queueId) >= 0;
    }
  }

  /** The newest first. */
  private final Deque<Change> recentChanges = new ArrayDeque<>();

  private long leadershipId;
  private long changeCount;

  public void onLeadershipGained(long newLeadershipId) {
    leadershipId = newLeadershipId;
  }

  FencingToken createToken() {
    return new FencingToken(leadershipId, changeCount);
  }

  /**
   * Records a change, or throws STALE_EPOCH. A handler that proposes it later must first run the
   * result, which throws if another change has overtaken it.
   */
  public Runnable admitChange(
      @Nullable FencingToken token, SubscriptionId subscription, int... queueIds) {
    Change change = new Change(subscription, queueIds);
    if (token != null) {
      checkToken(token, change);
    }
    changeCount++;
    recentChanges.addFirst(change);
    if (recentChanges.size() > MAX_RECENT_CHANGES) {
      recentChanges.removeLast();
    }
    FencingToken admission = createToken();
    return token == null ? () -> {} : () -> checkToken(admission, change);
  }

  /** Throws what {@link #admitChange} would, and records nothing. */
  void checkChange(@Nullable FencingToken token, SubscriptionId subscription, int... queueIds) {
    if (token != null) {
      checkToken(token, new Change(subscription, queueIds));
    }
  }

  private void checkToken(FencingToken token, Change change) {
    long laterCount = changeCount - token.changeCount();
    if (token.leadershipId() != leadershipId
        || laterCount < 0
        || laterCount > recentChanges.size()
        || recentChanges.stream().limit(laterCount).anyMatch(change::conflictsWith)) {
      throw new PomeloException(
          ErrorCode.STALE_EPOCH,
          "an election or another change of consumer group '%s' has followed the request's fencing token"
              .formatted(change.subscription.consumerGroup()));
    }
  }
}
