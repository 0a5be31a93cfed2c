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
    @Nullable Duration transactionTimeout,
    @Nullable Duration minRetention) {
  public static final TopicSettings NONE =
      new TopicSettings(null, null, null, null, null, null, null);

  /** Creates settings that leave {@code minRetention} unchanged. */
  public TopicSettings(
      @Nullable Duration retention,
      @Nullable TransactionOrder transactionOrder,
      @Nullable Long retentionBytes,
      @Nullable Long backlogQuotaBytes,
      @Nullable BacklogPolicy backlogPolicy,
      @Nullable Duration transactionTimeout) {
    this(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout,
        null);
  }

  public TopicSettings withRetention(@Nullable Duration retention) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout,
        minRetention);
  }

  /**
   * Keeps every message for at least this time, whatever disk space or size limits demand. Sends
   * are refused instead. It must not exceed the retention, and zero removes it.
   */
  public TopicSettings withMinRetention(Duration minRetention) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout,
        minRetention);
  }

  public TopicSettings withTransactionOrder(TransactionOrder transactionOrder) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout,
        minRetention);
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
        transactionTimeout,
        minRetention);
  }

  /** Limits the unacknowledged bytes. 0 derives the limit from the broker's disk budget. */
  public TopicSettings withBacklogQuotaBytes(long backlogQuotaBytes) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout,
        minRetention);
  }

  public TopicSettings withBacklogPolicy(BacklogPolicy backlogPolicy) {
    return new TopicSettings(
        retention,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeout,
        minRetention);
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
        transactionTimeout,
        minRetention);
  }
}
