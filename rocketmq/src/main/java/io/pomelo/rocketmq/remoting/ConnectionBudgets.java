package io.pomelo.rocketmq.remoting;

import io.pomelo.protocol.ByteBudget;

/**
 * What all connections may hold in incomplete frames, unanswered requests and unsent responses.
 *
 * @param unauthenticatedFrames replaces {@code partialFrames} until a connection has authenticated
 */
public record ConnectionBudgets(
    ByteBudget partialFrames,
    ByteBudget unauthenticatedFrames,
    ByteBudget requests,
    ByteBudget responses) {
  /** Limits each budget to {@code limitBytes}. */
  public ConnectionBudgets(long limitBytes) {
    this(
        new ByteBudget(limitBytes),
        new ByteBudget(limitBytes),
        new ByteBudget(limitBytes),
        new ByteBudget(limitBytes));
  }
}
