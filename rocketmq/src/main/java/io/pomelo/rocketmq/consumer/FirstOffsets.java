package io.pomelo.rocketmq.consumer;

import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocalQueue;
import io.pomelo.rocketmq.cluster.MessageReader;
import io.pomelo.rocketmq.session.ConsumerData;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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

  private final Gateway gateway;
  private final MessageReader reader;

  FirstOffsets(Gateway gateway, MessageReader reader) {
    this.gateway = gateway;
    this.reader = reader;
  }

  /**
   * Returns null if the client may choose.
   *
   * @param consumer null before the connection's first heartbeat, so that its setting is unknown
   */
  @Nullable CompletableFuture<Long> findOffset(
      @Nullable ConsumerData consumer, LocalQueue queue, GetOffsetsResponse state) {
    if (state.offsets().startOffset() == 0 && state.offsets().endOffset() <= MAX_NEW_QUEUE_LENGTH) {
      return CompletableFuture.completedFuture(0L);
    }
    if (state.subscribedAtMs() == 0) {
      return null;
    }
    if (consumer == null) {
      return gateway.getWallTimeMs() - state.subscribedAtMs() > START_UP_MS
          ? CompletableFuture.completedFuture(state.offsets().startOffset())
          : null;
    }
    return consumer.consumeFromWhere().equals("CONSUME_FROM_LAST_OFFSET")
        ? reader.searchReplayOffset(queue, state.subscribedAtMs())
        : null;
  }
}
