package io.pomelo.client;

import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TransactionOrder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Topic settings to change. A null one keeps its current value, or its default in a new topic.
 * Sizes apply to each broker group separately.
 */
public record TopicSettings(
    @Nullable Duration retention,
    @Nullable TransactionOrder transactionOrder,
    @Nullable Long retentionBytes,
    @Nullable Long backlogQuotaBytes,
    @Nullable BacklogPolicy backlogPolicy,
    @Nullable Duration transactionTimeout) {
  public static final TopicSettings NONE = new TopicSettings(null, null, null, null, null, null);

  public TopicSettings withRetention(@Nullable Duration retention) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout);
  }

  public TopicSettings withTransactionOrder(TransactionOrder transactionOrder) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout);
  }

  /**
   * Expires the oldest messages above this size, as if they had reached the retention age. 0
   * removes the limit.
   */
  public TopicSettings withRetentionBytes(long retentionBytes) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout);
  }

  /** Limits the unacknowledged bytes. 0 derives the limit from the broker's disk budget. */
  public TopicSettings withBacklogQuotaBytes(long backlogQuotaBytes) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout);
  }

  public TopicSettings withBacklogPolicy(BacklogPolicy backlogPolicy) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout);
  }

  /**
   * Has the broker roll back transactions of this age, even if the producer's database committed
   * them. Zero disables that.
   */
  public TopicSettings withTransactionTimeout(Duration transactionTimeout) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout);
  }
}
