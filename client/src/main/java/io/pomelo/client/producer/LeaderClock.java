package io.pomelo.client.producer;

import io.pomelo.client.cluster.Call;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.producer.LeaderTime;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a leader's clock, which translates deadlines for that leader. The leader took it
 * before it was received, so a translated deadline is early, and the wall clocks need not agree.
 *
 * @param time null if the leader's release does not check deadlines
 */
record LeaderClock(int nodeId, @Nullable LeaderTime time, long receivedAtNanos) {
  static final Call<LeaderTime> READ_CALL =
      new Call<>(FrameType.READ_CLOCK, Encodable.EMPTY, LeaderTime::decode);

  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Covers clock rates that differ by 0.3% during {@link #MAX_AGE_NANOS}. */
  private static final long DRIFT_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  boolean isValidFor(int leaderId, long nowNanos) {
    return leaderId == nodeId && nowNanos - receivedAtNanos < MAX_AGE_NANOS;
  }

  /** Returns a form of the PRODUCE call that the leader refuses from {@code deadlineNanos} on. */
  <T> Call<T> addDeadline(Call<T> produce, long deadlineNanos) {
    if (time == null) {
      return produce;
    }
    LeaderTime deadline =
        new LeaderTime(
            time.clockId(), time.nanos() + (deadlineNanos - receivedAtNanos) - DRIFT_MARGIN_NANOS);
    return new Call<>(
        FrameType.PRODUCE_BEFORE,
        target -> {
          deadline.encode(target);
          produce.body().encode(target);
        },
        produce.decoder());
  }
}
