package io.pomelo.broker.retention.measurement;

import io.pomelo.protocol.metadata.TopicConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the size limits of one topic depend on.
 *
 * @param backlog in each queue, the unexpired messages from the first one that a subscription has
 *     not acknowledged, or all of them if it has no subscription
 * @param retained all unexpired messages; null without a {@code retention-size}
 * @param reserved the messages since another broker group's outage stopped the topic's expiry; null
 *     without such an outage
 * @param guaranteed the messages that are younger than {@code min-retention}; null without one
 * @param slowestGroup the consumer group that is furthest behind in the largest queue of the
 *     backlog; empty if there is none
 * @param isBacklogYoung whether that group is running, and that queue's backlog is recent
 * @param acknowledgedBacklogBytes the acknowledged part of the backlog; 0 without sealed queues
 * @param releaseAgeMs the time since messages could last wait for a sealed queue's transaction
 */
public record TopicSizes(
    int topicId,
    TopicConfig config,
    MessageSizes backlog,
    @Nullable MessageSizes retained,
    @Nullable MessageSizes reserved,
    @Nullable MessageSizes guaranteed,
    String slowestGroup,
    boolean isBacklogYoung,
    long acknowledgedBacklogBytes,
    long releaseAgeMs) {
  /**
   * Returns the sizes that only the topic's own limits see. With an object store, a backlog takes
   * no more disk space than any other messages, so the limits that divide the disk do not apply.
   */
  public TopicSizes withoutAutomaticLimits() {
    MessageSizes limited =
        config.backlogQuotaBytes() > 0
            ? backlog
            : new MessageSizes(
                0, 0, 0, 0, backlog.publishedBytes(), backlog.minOffsetSum(), List.of());
    return new TopicSizes(
        topicId,
        config,
        limited,
        retained,
        null,
        null,
        slowestGroup,
        isBacklogYoung,
        acknowledgedBacklogBytes,
        releaseAgeMs);
  }

  /** Returns the disk space of the guaranteed messages that are no part of the backlog. */
  public long estimateGuaranteedHistoryBytes() {
    if (guaranteed == null || guaranteed.recordBytes() == 0) {
      return 0;
    }
    double historyBytes =
        (double) (guaranteed.recordBytes() - guaranteed.computeOverlapBytes(backlog));
    return (long)
        (historyBytes
            / guaranteed.recordBytes()
            * (guaranteed.diskBytes() + guaranteed.overheadBytes()));
  }
}
