package io.pomelo.protocol;

import java.time.Duration;
import java.util.regex.Pattern;

/** Limits on user input, enforced by the client and again by the broker. */
public final class Limits {
  public static final int MAX_BODY_BYTES = 4 << 20;
  public static final int MAX_KEY_BYTES = 1 << 10;
  public static final int MAX_TAG_BYTES = 255;

  /** Applies to the encoded properties: names, values and their length prefixes. */
  public static final int MAX_PROPERTIES_BYTES = 32 << 10;

  /** Applies in retry and dead-letter topics, whose messages also record their origin. */
  public static final int MAX_COPY_PROPERTIES_BYTES = 48 << 10;

  public static final int MAX_NAME_LENGTH = 127;
  public static final int MAX_FILTER_LENGTH = 16 << 10;
  public static final long MAX_DELAY_MS = Duration.ofDays(366).toMillis();
  public static final int MAX_TIMERS_PER_SECOND = 4_000_000;

  /** The records of one produce batch, and therefore of one transaction. */
  public static final int MAX_BATCH_BYTES = 8 << 20;

  public static final int MAX_TRANSACTION_MESSAGES = 1024;

  /**
   * The body of a request that is written to the log. It must fit one entry and one peer message.
   */
  public static final int MAX_COMMAND_BYTES = 12 << 20;

  /** A whole frame, header included. */
  public static final int MAX_FRAME_BYTES = 16 << 20;

  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9_.%|-]+");

  public static final int MAX_SUBSCRIBED_TOPICS = 10_000;

  private Limits() {}

  /** Throws {@link ErrorCode#LIMIT_EXCEEDED} if {@code value} is greater than {@code limit}. */
  public static void checkLimit(String quantity, long value, long limit, String unit) {
    if (value > limit) {
      throw new PomeloException(
          ErrorCode.LIMIT_EXCEEDED,
          quantity + " is " + value + " " + unit + ", above the limit of " + limit + " " + unit);
    }
  }

  /** Checks a topic or group name; {@code kind} is, for example, "topic" or "producer group". */
  public static void checkName(String kind, String name) {
    checkLimit(kind + " name length", name.length(), MAX_NAME_LENGTH, "characters");
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          kind
              + " name '"
              + name
              + "' must consist of one or more ASCII letters, digits and _ . % | -");
    }
  }
}
