package io.pomelo.broker.retention.policy;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Units;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.SubscriptionId;
import org.jspecify.annotations.Nullable;

/**
 * States that a topic's backlog exceeds its quota.
 *
 * @param consumerGroup the subscription that is furthest behind; empty if the topic has none
 */
public record QuotaViolation(int topicId, String consumerGroup, long quotaBytes)
    implements Encodable {
  /** Stands for the subscriptions of another broker group. It is no valid consumer group name. */
  static final String UNKNOWN_GROUP = "?";

  /**
   * Stands for the topic's timers and held messages, whose excess refuses only further ones. It is
   * no valid consumer group name, and needs format version 3.
   */
  static final String PENDING_MESSAGES = "@";

  /**
   * Stands for the messages that {@code min-retention} keeps. It is no valid consumer group name,
   * and needs format version 4.
   */
  public static final String MIN_RETENTION = "<";

  /** Stands for the transactions of sealed queues. It is no valid consumer group name. */
  static final String SEALED_TRANSACTIONS = "!";

  public static QuotaViolation decode(ByteBuf source) {
    return new QuotaViolation(
        Wire.readVarInt(source), Wire.readString(source), Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    Wire.writeString(target, consumerGroup);
    Wire.writeVarLong(target, quotaBytes);
  }

  /**
   * Returns whether {@code other} would tell producers the same. A default quota varies slightly
   * all the time.
   */
  public boolean isEquivalentTo(@Nullable QuotaViolation other) {
    return other != null
        && consumerGroup.equals(other.consumerGroup)
        && Math.abs(quotaBytes - other.quotaBytes) <= quotaBytes / 8;
  }

  public boolean concernsPendingMessages() {
    return consumerGroup.equals(PENDING_MESSAGES);
  }

  public String formatMessage() {
    return "the topic exceeds its backlog-quota of "
        + Units.formatSize(quotaBytes)
        + ": "
        + switch (consumerGroup) {
          case UNKNOWN_GROUP ->
              "its messages cannot expire until the subscriptions of another broker group are copied; restore the group that 'pomelo cluster health' names, or raise the quota with 'pomelo topic alter --backlog-quota'";
          case SEALED_TRANSACTIONS ->
              "it drops nothing while messages may wait for a transaction of a sealed queue; decide it with 'pomelo transaction', or restore the group that 'pomelo cluster health' names";
          case MIN_RETENTION ->
              "the messages that its min-retention keeps take that much; sends resume as they age, or lower it with 'pomelo topic alter --min-retention', raise the quota with --backlog-quota, or add disk space";
          case PENDING_MESSAGES ->
              "its pending timers and open transactions take that much, so further ones are refused; cancel or decide them, or raise the quota with 'pomelo topic alter --backlog-quota'";
          case SubscriptionId.RESOLVING_GROUP ->
              "its dead letters are unresolved; redeliver or discard them with 'pomelo dead-letter', or raise the quota with 'pomelo topic alter --backlog-quota'";
          case "" ->
              "it has no subscription; consume it, or expire its oldest messages with 'pomelo topic alter --retention-size' and a size below the quota";
          default ->
              "consumer group '"
                  + consumerGroup
                  + "' is behind; run its consumers, skip with 'pomelo consumer-group reset --to-latest', or raise the quota with 'pomelo topic alter --backlog-quota'";
        };
  }
}
