package io.pomelo.rocketmq.session;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Bounds the heap that the heartbeats of all connections retain. */
final class SessionBudget {
  /** A session up to this size is always admitted, so that large ones affect no ordinary client. */
  private static final int FREE_SESSION_BYTES = 8 << 10;

  /** The objects of a group or a subscription, beside the characters of its strings. */
  private static final int ENTRY_BYTES = 256;

  /** A consumer group may be represented by a denial, which has a stack trace. */
  private static final int CONSUMER_BYTES = 1024;

  private final long limitBytes;
  private final Map<ClientSession, Long> bytesBySession = new HashMap<>();
  private long usedBytes;

  SessionBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Replaces the session's reservation, or throws OVERLOADED and keeps it. */
  void reserveBytes(
      ClientSession session, Collection<ConsumerData> consumers, Set<String> producerGroups) {
    long sessionBytes =
        consumers.stream().mapToLong(SessionBudget::estimateConsumerBytes).sum()
            + producerGroups.stream().mapToLong(SessionBudget::estimateEntryBytes).sum();
    long chargedBytes = Math.max(0, sessionBytes - FREE_SESSION_BYTES);
    long addedBytes = chargedBytes - bytesBySession.getOrDefault(session, 0L);
    if (usedBytes + addedBytes > limitBytes) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the client's groups and subscriptions need %d bytes, and the node has %d left for them"
              .formatted(sessionBytes, limitBytes - usedBytes));
    }
    usedBytes += addedBytes;
    bytesBySession.put(session, chargedBytes);
  }

  void releaseBytes(ClientSession session) {
    usedBytes -= Objects.requireNonNullElse(bytesBySession.remove(session), 0L);
  }

  private static long estimateConsumerBytes(ConsumerData consumer) {
    return CONSUMER_BYTES
        + estimateEntryBytes(
            consumer.groupName(),
            consumer.consumeType(),
            consumer.messageModel(),
            consumer.consumeFromWhere())
        + consumer.subscriptionTable().values().stream()
            .mapToLong(
                data -> estimateEntryBytes(data.topic(), data.expressionType(), data.subString()))
            .sum();
  }

  private static long estimateEntryBytes(String... strings) {
    return ENTRY_BYTES + Character.BYTES * Arrays.stream(strings).mapToLong(String::length).sum();
  }
}
