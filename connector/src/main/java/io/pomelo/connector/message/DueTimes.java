package io.pomelo.connector.message;

import io.pomelo.connector.request.RefusalException;
import io.pomelo.connector.request.RefusalException.Reason;
import io.pomelo.protocol.record.MessageRecord;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Converts delay levels and timer properties to due times. */
public final class DueTimes {
  private static final int[] LEVEL_SECONDS = {
    1, 5, 10, 30, 60, 120, 180, 240, 300, 360, 420, 480, 540, 600, 1200, 1800, 3600, 7200
  };
  private static final String DELAY_SECONDS = "TIMER_DELAY_SEC";
  private static final String DELAY_MS = "TIMER_DELAY_MS";
  private static final String DELIVER_AT_MS = "TIMER_DELIVER_MS";

  /** March 1973. No clock is in doubt about an earlier time, which RocketMQ delivers at once. */
  private static final long MIN_DUE_TIME_MS = 100_000_000_000L;

  private DueTimes() {}

  /** Returns whether the due time that {@code properties} request depends on the current time. */
  public static boolean hasRelativeDelay(Map<String, String> properties) {
    return computeDueTimeMs(properties, 1) != computeDueTimeMs(properties, 2);
  }

  /** Returns the due time that {@code properties} request, or NOT_DELAYED. */
  public static long computeDueTimeMs(Map<String, String> properties, long nowMs) {
    long level = parseNumber(properties, MessageProperties.DELAY_LEVEL);
    if (level > 0) {
      return addLevelDelay(level, nowMs);
    }
    if (properties.containsKey(DELAY_SECONDS)) {
      return addDelay(TimeUnit.SECONDS.toMillis(parseNumber(properties, DELAY_SECONDS)), nowMs);
    }
    if (properties.containsKey(DELAY_MS)) {
      return addDelay(parseNumber(properties, DELAY_MS), nowMs);
    }
    return convertDeliveryTime(parseNumber(properties, DELIVER_AT_MS));
  }

  /**
   * Returns {@code dueTimeMs}, or NOT_DELAYED. A time that seems to have passed is a timer too:
   * only a majority of the group's clocks can tell.
   */
  public static long convertDeliveryTime(long dueTimeMs) {
    return dueTimeMs >= MIN_DUE_TIME_MS ? dueTimeMs : MessageRecord.NOT_DELAYED;
  }

  /** Returns the due time of {@code level}, which is clamped to the range from 1 to 18. */
  public static long addLevelDelay(long level, long nowMs) {
    return addDelay(
        TimeUnit.SECONDS.toMillis(LEVEL_SECONDS[Math.clamp(level, 1, LEVEL_SECONDS.length) - 1]),
        nowMs);
  }

  private static long addDelay(long delayMs, long nowMs) {
    return delayMs > 0
        ? nowMs + Math.min(delayMs, Long.MAX_VALUE - nowMs)
        : MessageRecord.NOT_DELAYED;
  }

  private static long parseNumber(Map<String, String> properties, String name) {
    String value = properties.get(name);
    try {
      return value == null ? 0 : Long.parseLong(value);
    } catch (NumberFormatException e) {
      throw new RefusalException(
          Reason.ILLEGAL_MESSAGE, "property " + name + " is '" + value + "', not an integer");
    }
  }
}
