package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a topic that can be altered. Sizes apply to each broker group separately.
 *
 * @param retentionBytes the size above which the oldest messages expire; 0 for no limit
 * @param backlogQuotaBytes the limit on unacknowledged bytes; 0 to derive it from the disk budget
 * @param transactionTimeoutMs the age at which the broker rolls an open transaction back; 0 for
 *     never
 * @param minRetentionMs the age below which no message expires, whatever space or size limits
 *     demand; 0 for none. {@link #encode} omits it, because release 0.3.0 cannot skip a field here
 */
public record TopicConfig(
    long retentionMs,
    TransactionOrder transactionOrder,
    long retentionBytes,
    long backlogQuotaBytes,
    BacklogPolicy backlogPolicy,
    long transactionTimeoutMs,
    long minRetentionMs)
    implements Encodable {
  /**
   * Dropping and automatic rollback keep a topic writable and its keys unblocked through an outage,
   * but discard acknowledged sends. Enable them only for data that may be lost: see
   * journal/backlog-quotas.md.
   */
  public static final TopicConfig DEFAULT =
      new TopicConfig(Duration.ofDays(3).toMillis(), TransactionOrder.PREPARE);

  public TopicConfig {
    checkValues(
        retentionMs, retentionBytes, backlogQuotaBytes, transactionTimeoutMs, minRetentionMs);
  }

  /** Creates settings without a {@code min-retention}. */
  public TopicConfig(
      long retentionMs,
      TransactionOrder transactionOrder,
      long retentionBytes,
      long backlogQuotaBytes,
      BacklogPolicy backlogPolicy,
      long transactionTimeoutMs) {
    this(
        retentionMs,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeoutMs,
        0);
  }

  /** Creates settings under which nothing is deleted before it is acknowledged or decided. */
  public TopicConfig(long retentionMs, TransactionOrder transactionOrder) {
    this(retentionMs, transactionOrder, 0, 0, BacklogPolicy.REFUSE, 0);
  }

  public static TopicConfig decode(ByteBuf source) {
    return new TopicConfig(
        Wire.readVarLong(source),
        TransactionOrder.decode(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        BacklogPolicy.decode(source),
        Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, retentionMs);
    transactionOrder.encode(target);
    Wire.writeVarLong(target, retentionBytes);
    Wire.writeVarLong(target, backlogQuotaBytes);
    backlogPolicy.encode(target);
    Wire.writeVarLong(target, transactionTimeoutMs);
  }

  public TopicConfig withRetentionBytes(long byteCount) {
    return new TopicConfig(
        retentionMs,
        transactionOrder,
        byteCount,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeoutMs,
        minRetentionMs);
  }

  public TopicConfig withBacklogQuota(long quotaBytes, BacklogPolicy policy) {
    return new TopicConfig(
        retentionMs,
        transactionOrder,
        retentionBytes,
        quotaBytes,
        policy,
        transactionTimeoutMs,
        minRetentionMs);
  }

  public TopicConfig withTransactionTimeoutMs(long timeoutMs) {
    return new TopicConfig(
        retentionMs,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        timeoutMs,
        minRetentionMs);
  }

  public TopicConfig withMinRetentionMs(long ageMs) {
    return new TopicConfig(
        retentionMs,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeoutMs,
        ageMs);
  }

  /** Checks the values that are not null. */
  static void checkValues(
      @Nullable Long retentionMs,
      @Nullable Long retentionBytes,
      @Nullable Long backlogQuotaBytes,
      @Nullable Long transactionTimeoutMs,
      @Nullable Long minRetentionMs) {
    if (retentionMs != null && retentionMs <= 0) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, "retention is " + retentionMs + " ms, but must be positive");
    }
    checkNotNegative("retention-size", retentionBytes, "bytes");
    checkNotNegative("backlog-quota", backlogQuotaBytes, "bytes");
    checkNotNegative("transaction-timeout", transactionTimeoutMs, "ms");
    checkNotNegative("min-retention", minRetentionMs, "ms");
    if (retentionMs != null && minRetentionMs != null && minRetentionMs > retentionMs) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "min-retention is "
              + minRetentionMs
              + " ms, but must not exceed the retention of "
              + retentionMs
              + " ms");
    }
  }

  private static void checkNotNegative(String name, @Nullable Long value, String unit) {
    if (value != null && value < 0) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          name + " is " + value + " " + unit + ", but must not be negative");
    }
  }
}
