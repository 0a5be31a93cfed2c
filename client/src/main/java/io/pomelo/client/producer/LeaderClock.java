package io.pomelo.client.producer;

import io.pomelo.client.cluster.Call;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.producer.ClockReading;
import io.pomelo.protocol.producer.LeaderTime;
import io.pomelo.protocol.producer.SendAttempt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One reading of a leader's clock, which translates deadlines for that leader. The leader took it
 * before it was received, so a translated deadline is early, and the wall clocks need not agree.
 */
record LeaderClock(int nodeId, ClockReading reading, long receivedAtNanos) {
  static final Call<ClockReading> READ_CALL =
      new Call<>(FrameType.READ_CLOCK, Encodable.EMPTY, ClockReading::decode);

  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Bounds how long attempts stay untracked after their group's format version has risen. */
  private static final long MAX_UPGRADE_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Covers clock rates that differ by 0.3% during {@link #MAX_AGE_NANOS}. */
  private static final long DRIFT_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  boolean isValidFor(int leaderId, long nowNanos) {
    boolean mayBeUpgraded = reading.groupFormatVersion() < FormatVersion.CURRENT;
    return leaderId == nodeId
        && nowNanos - receivedAtNanos < (mayBeUpgraded ? MAX_UPGRADE_AGE_NANOS : MAX_AGE_NANOS);
  }

  /** Returns a form of the PRODUCE call that the leader refuses once {@code batch} has expired. */
  <T> Call<T> addDeadline(Call<T> produce, Batch batch) {
    LeaderTime time = reading.time();
    List<SendAttempt> attempts = new ArrayList<>();
    batch
        .getSends()
        .forEach(send -> attempts.add(send.prepareAttempt(reading.groupFormatVersion())));
    boolean hasAttempts =
        attempts.stream()
            .anyMatch(
                attempt ->
                    attempt.callId() != null || attempt.timing() != null || attempt.isTracked());
    LeaderTime deadline =
        new LeaderTime(
            time.clockId(),
            time.nanos() + (batch.getDeadlineNanos() - receivedAtNanos) - DRIFT_MARGIN_NANOS);
    return new Call<>(
        hasAttempts ? FrameType.PRODUCE_ATTEMPTS : FrameType.PRODUCE_BEFORE,
        target -> {
          deadline.encode(target);
          produce.body().encode(target);
          if (hasAttempts) {
            SendAttempt.writeTrailer(target, attempts);
          }
        },
        produce.decoder());
  }
}
