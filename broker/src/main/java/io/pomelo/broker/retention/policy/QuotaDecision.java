package io.pomelo.broker.retention.policy;

import io.pomelo.broker.retention.measurement.MessageSizes;
import java.util.List;

/**
 * The result of the {@link QuotaPolicy} for all topics.
 *
 * @param headroomBytes how much may be published before a topic can exceed a limit; it may be
 *     negative
 * @param isDropQuotaNear whether the pending sizes decide, or soon will, what a topic drops
 */
public record QuotaDecision(
    List<QuotaViolation> violations,
    List<Trim> trims,
    long headroomBytes,
    boolean isDropQuotaNear) {
  /** The oldest of {@code messages} must expire, until at most {@code limitBytes} remain. */
  public record Trim(
      int topicId, MessageSizes messages, long limitBytes, boolean isAcknowledgedOnly) {}
}
