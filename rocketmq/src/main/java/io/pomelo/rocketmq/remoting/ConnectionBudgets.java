package io.pomelo.rocketmq.remoting;

import io.pomelo.protocol.ByteBudget;

/** What all connections may hold in incomplete frames, unanswered requests and unsent responses. */
public record ConnectionBudgets(
    ByteBudget partialFrames, ByteBudget requests, ByteBudget responses) {
  /** Limits each of the three to {@code limitBytes}. */
  public ConnectionBudgets(long limitBytes) {
    this(new ByteBudget(limitBytes), new ByteBudget(limitBytes), new ByteBudget(limitBytes));
  }
}
