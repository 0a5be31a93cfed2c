package io.pomelo.protocol.memory;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.util.Locale;

/**
 * The kinds of replicated state that requests can grow. Each has a fixed share of the smallest
 * memory budget in its broker group, so that exhausting one refuses no request for another.
 */
public enum MemoryUse {
  METADATA(
      16,
      "with their subscriptions, splits and moves, the cluster's topics and queue ranges",
      "delete topics or consumer groups"),
  QUEUES(8, "the open and sealed queues", "delete topics"),
  SUBSCRIPTIONS(8, "the subscriptions", "delete consumer groups or topics"),
  MEMBERS(32, "the members of consumer groups", "stop consumers"),
  ACKNOWLEDGED_RANGES(32, "the acknowledged ranges", "resolve blocked keys"),
  SESSIONS(32, "the producer sessions", "close producers"),
  TRANSACTIONS(16, "the open transactions", "decide transactions"),
  WAITING_MESSAGES(16, "the messages behind open transactions", "decide transactions"),
  SEND_ATTEMPTS(16, "the attempts and recalls of RocketMQ clients' timers", "send fewer timers"),
  MOVES(16, "the state of moving shards", "wait for other moves");

  /** The budget of a group that has not replicated one yet. It limits nothing. */
  public static final long UNKNOWN_BUDGET = Long.MAX_VALUE;

  /** A queue's row in every per-queue array of a replica, with a checkpoint's copy of it. */
  public static final int QUEUE_BYTES = 256;

  private static final int TOPIC_BYTES = 512;
  private static final int QUEUE_RANGE_BYTES = 96;

  private final int budgetDivisor;
  private final String subject;
  private final String remedy;

  MemoryUse(int budgetDivisor, String subject, String remedy) {
    this.budgetDivisor = budgetDivisor;
    this.subject = subject;
    this.remedy = remedy;
  }

  /** Returns the {@link #METADATA} bytes of these counts. */
  public static long computeMetadataBytes(long topicCount, long rangeCount) {
    return topicCount * TOPIC_BYTES + rangeCount * QUEUE_RANGE_BYTES;
  }

  /** Returns the {@link #METADATA} bytes of the topics, ranges and subscriptions. */
  public static long computeMetadataBytes(ClusterMetadata metadata) {
    return computeMetadataBytes(
            metadata.getTopicCount(),
            metadata
                .streamTopics()
                .mapToLong(topic -> (long) topic.queueRanges().size() + topic.sealedRanges().size())
                .sum())
        + metadata.getSubscriptions().getMemoryBytes();
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  public long getLimitBytes(long budgetBytes) {
    return budgetBytes / budgetDivisor;
  }

  /** Throws LIMIT_EXCEEDED if {@code byteCount} exceeds the share of {@code budgetBytes}. */
  public void checkLimit(int groupId, long byteCount, long budgetBytes) {
    if (byteCount > getLimitBytes(budgetBytes)) {
      throw new PomeloException(
          ErrorCode.LIMIT_EXCEEDED,
          ("%s would need %d bytes of memory in broker group %d, above the limit of %d bytes, which is 1/%d of"
                  + " its smallest memory-budget; %s, or raise that budget")
              .formatted(
                  subject, byteCount, groupId, getLimitBytes(budgetBytes), budgetDivisor, remedy));
    }
  }
}
