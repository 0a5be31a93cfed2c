package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.rocketmq.consumer.OffsetCommitter.Origin;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses where a consumer group starts in a queue for which it has no offset. A client that
 * reaches a queue late would choose its present end, and skip what was sent since the group
 * subscribed.
 */
final class FirstOffsets {
  /**
   * RocketMQ starts a new group at offset 0, whatever the consumer's setting, while the queue's
   * first message is still in memory. Here that holds for a complete queue of up to this many
   * messages.
   */
  private static final long MAX_NEW_QUEUE_LENGTH = 100_000;

  /** The time in which a starting consumer reaches all brokers that it can reach. */
  private static final long START_UP_MS = 2000;

  /** If {@code isUpperBound}, the client chooses its offset, but none above {@code offset}. */
  record Start(long offset, boolean isUpperBound) {
    static final Start ANY = new Start(Long.MAX_VALUE, true);
  }

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final MessageReader reader;

  FirstOffsets(Gateway gateway, SessionRegistry sessions, MessageReader reader) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
  }

  CompletableFuture<Start> findStart(Origin query, GetOffsetsResponse state) {
    QueueDescription offsets = state.offsets();
    // A move drops the leading offsets that a split has given to other queues.
    boolean mayBeComplete =
        offsets.startOffset()
            <= Math.max(state.ancestry().inheritedEndOffset(), state.ancestry().lastSplitOffset());
    // A key that an earlier queue delivers must have no gap in this one.
    return (mayBeComplete && offsets.endOffset() <= MAX_NEW_QUEUE_LENGTH)
            || WithheldQueues.mayBeWithheld(query.queue())
        ? CompletableFuture.completedFuture(new Start(offsets.startOffset(), false))
        : findLaterStart(query, state);
  }

  private CompletableFuture<Start> findLaterStart(Origin query, GetOffsetsResponse state) {
    ConsumerData consumer = query.session().findConsumer(query.group());
    if (consumer == null) {
      // The consumer's setting is unknown before the connection's first heartbeat.
      boolean isLate =
          state.subscribedAtMs() != 0
              && gateway.getWallTimeMs() - state.subscribedAtMs() > START_UP_MS;
      return CompletableFuture.completedFuture(
          isLate ? new Start(state.offsets().startOffset(), false) : Start.ANY);
    }
    long subscribedAtMs = findSubscriptionTimeMs(query, state);
    if (subscribedAtMs == Long.MAX_VALUE || !startsAtEnd(consumer)) {
      return CompletableFuture.completedFuture(Start.ANY);
    }
    return reader
        .searchReplayOffset(query.queue(), subscribedAtMs)
        .thenApply(offset -> new Start(offset, !consumer.isPushConsumer()));
  }

  /**
   * Returns {@link Long#MAX_VALUE} if the group has no subscription, and no member declares one.
   */
  private long findSubscriptionTimeMs(Origin query, GetOffsetsResponse state) {
    // The heartbeat in a consumer's start() precedes the lock or commit that stores a subscription.
    long subscribedAtMs = state.subscribedAtMs() == 0 ? Long.MAX_VALUE : state.subscribedAtMs();
    for (ClientSession member : sessions.listConsumers(query.group())) {
      subscribedAtMs =
          Math.min(
              subscribedAtMs,
              member.getSubscriptionTimeMs(query.group(), query.queue().topic().name()));
    }
    return subscribedAtMs;
  }

  /** Only a push consumer reports its own setting. For any other, this is always true. */
  static boolean startsAtEnd(ConsumerData consumer) {
    return consumer.consumeFromWhere().equals("CONSUME_FROM_LAST_OFFSET");
  }
}
