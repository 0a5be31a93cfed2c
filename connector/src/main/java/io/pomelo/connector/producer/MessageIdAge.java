package io.pomelo.connector.producer;

import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares an attempt's born time with the second in which a Java client began its call. */
final class MessageIdAge {
  /** A version, an address and a process id; seconds since a local midnight; and a counter. */
  private static final Pattern LAYOUT =
      Pattern.compile("01\\p{XDigit}{16}(\\p{XDigit}{8})\\p{XDigit}{8}");

  /** In every time zone, midnight is a multiple of this. */
  private static final long ZONE_OFFSET_STEP_MS = TimeUnit.MINUTES.toMillis(15);

  /** The client rounds three clock readings down, so a first attempt's age is from -1 s to 2 s. */
  private static final long MIN_FIRST_AGE_MS = -1000;

  private static final long MAX_FIRST_AGE_MS = 2000;

  private MessageIdAge() {}

  static boolean isRetry(String messageId, long bornAtMs) {
    Matcher fields = LAYOUT.matcher(messageId);
    if (!fields.matches()) {
      return false;
    }
    long ageMs = bornAtMs - TimeUnit.SECONDS.toMillis(Long.parseLong(fields.group(1), 16));
    return Math.floorMod(ageMs - MIN_FIRST_AGE_MS, ZONE_OFFSET_STEP_MS)
        > MAX_FIRST_AGE_MS - MIN_FIRST_AGE_MS;
  }
}
