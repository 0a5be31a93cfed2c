package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * SUSPEND_ASSIGNMENTS: begins, renews or ends a suspension, during which all queues of a
 * subscription are revoked and none is granted. The response is the varint number of queues that
 * still have an owner, followed by the varint number of awaited queues that are revoked but not yet
 * released.
 *
 * @param operationId a positive number that distinguishes concurrent suspensions
 * @param minOpenedVersion the lowest {@code openedVersion} of the awaited queues
 */
public record SuspendAssignmentsRequest(
    SubscriptionId subscription, long operationId, boolean isSuspended, long minOpenedVersion)
    implements Encodable {
  /** The leader ends a suspension that has not been renewed for this long. */
  public static final int LEASE_MS = 4000;

  /** Awaits all queues. */
  public SuspendAssignmentsRequest(
      SubscriptionId subscription, long operationId, boolean isSuspended) {
    this(subscription, operationId, isSuspended, 0);
  }

  public static SuspendAssignmentsRequest decode(ByteBuf source) {
    return new SuspendAssignmentsRequest(
        SubscriptionId.decode(source), source.readLong(), source.readBoolean(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    subscription.encode(target);
    target.writeLong(operationId).writeBoolean(isSuspended).writeLong(minOpenedVersion);
  }
}
