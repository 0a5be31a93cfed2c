package io.pomelo.grpc.message;

import com.google.protobuf.Duration;
import com.google.protobuf.Timestamp;

/** Converts between protobuf's times and milliseconds. Extreme values saturate. */
public final class ProtobufTimes {
  /** Protobuf's own limit, 10,000 years. */
  private static final long MAX_SECONDS = 315_576_000_000L;

  private static final int NANOS_PER_MS = 1_000_000;

  private ProtobufTimes() {}

  /** Rounds up, so that a due time is never early. */
  public static long toMillis(Timestamp time) {
    return toMillis(time.getSeconds(), time.getNanos());
  }

  public static long toMillis(Duration duration) {
    return toMillis(duration.getSeconds(), duration.getNanos());
  }

  private static long toMillis(long seconds, int nanos) {
    return Math.clamp(seconds, -MAX_SECONDS, MAX_SECONDS) * 1000
        + Math.ceilDiv(nanos, NANOS_PER_MS);
  }

  public static Timestamp toTimestamp(long timeMs) {
    return Timestamp.newBuilder()
        .setSeconds(Math.floorDiv(timeMs, 1000))
        .setNanos(Math.floorMod(timeMs, 1000) * NANOS_PER_MS)
        .build();
  }

  public static Duration toDuration(long durationMs) {
    return Duration.newBuilder()
        .setSeconds(durationMs / 1000)
        .setNanos((int) (durationMs % 1000) * NANOS_PER_MS)
        .build();
  }
}
