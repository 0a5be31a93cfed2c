package io.pomelo.protocol.metadata;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Units;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** A setting that the controller replicates, and that running nodes apply without a restart. */
public enum ClusterSetting {
  REPLACEMENT_DELAY(
      "5m",
      "How long a node is missing before its replicas are rebuilt elsewhere, or never.",
      text -> text.equals(ClusterSetting.NEVER) ? text : normalizeDuration(text)),
  REPLACEMENT_PAUSED_UNTIL(
      "",
      "The time until which no node is replaced. 'cluster restart' sets it while it runs.",
      ClusterSetting::normalizeTime),
  MAX_CONCURRENT_REPLACEMENTS(
      "2",
      "The number of replicas that are rebuilt at once.",
      text -> normalizeInteger(text, 1, 1000)),
  MAX_MISSING_PERCENT(
      "20",
      "The share of missing nodes above which none is replaced; 100 also replaces a whole zone.",
      text -> normalizeInteger(text, 0, 100)),
  SPARE_REUSE(
      "same-group",
      "Which broker groups a replaced node may join: same-group, or any-group if no client is of a release up to 0.4.0 or of RocketMQ before 4.9.5.",
      ClusterSetting::normalizeSpareReuse),
  REBUILD_RATE(
      "128MiB",
      "The bytes per second that one rebuilt replica copies.",
      ClusterSetting::normalizeRate),
  SPLIT_DELAY(
      "35s",
      "How long a split of a topic with Remoting consumers waits for their route queries, or 0s.",
      text -> Units.parseDuration(text).isZero() ? "0s" : normalizeDuration(text)),
  LEADER_ZONE("", "The zone whose nodes lead the broker groups.", ClusterSetting::normalizeZone),
  LOG_LEVEL(
      "",
      "A level, and levels of packages, as in info,raft=debug. It overrides POMELO_LOG_LEVEL.",
      ClusterSetting::normalizeLogLevels),
  MAX_CONNECTIONS(
      "",
      "Overrides each node's limit on the connections of producers and consumers.",
      ClusterSetting::normalizeConnectionLimit),

  CONNECTION_IDLE_TIMEOUT(
      "",
      "Overrides each node's idle timeout, for new client connections.",
      ClusterSetting::normalizeDuration);

  /** The value of {@link #REPLACEMENT_DELAY} that turns replacement off. */
  public static final String NEVER = "never";

  /**
   * The value of {@link #SPARE_REUSE} that lets a replaced node serve as a spare of every group. It
   * is off by default, because an older client does not name the group that it expects at an
   * address, and reaches the wrong one if its metadata is outdated. See journal/self-healing.md.
   */
  public static final String ANY_GROUP = "any-group";

  /** Leaves a connection for one address, or one credential, under its share of a limit. */
  private static final int MIN_CONNECTION_LIMIT = 4;

  private static final int MAX_CONNECTION_LIMIT = 1_000_000;
  private static final int MAX_DURATION_DAYS = 366;
  private static final int MAX_VALUE_LENGTH = 256;
  private static final long MIN_RATE_BYTES = 1L << 20;
  private static final long MAX_RATE_BYTES = 1L << 40;

  private final String defaultValue;
  private final String description;

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  private final UnaryOperator<String> normalizer;

  ClusterSetting(String defaultValue, String description, UnaryOperator<String> normalizer) {
    this.defaultValue = defaultValue;
    this.description = description;
    this.normalizer = normalizer;
  }

  /** Ignores letter case. Throws INVALID_ARGUMENT, with the known keys, for an unknown one. */
  public static ClusterSetting fromKey(String key) {
    return Arrays.stream(values())
        .filter(setting -> setting.getKey().equalsIgnoreCase(key.strip()))
        .findFirst()
        .orElseThrow(
            () ->
                new PomeloException(
                    ErrorCode.INVALID_ARGUMENT,
                    "unknown setting '"
                        + key
                        + "'; the settings are "
                        + Arrays.stream(values())
                            .map(ClusterSetting::getKey)
                            .collect(Collectors.joining(", "))));
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns an empty string if the setting has no effect unless it is set. */
  public String getDefaultValue() {
    return defaultValue;
  }

  /** Returns the lowest format version whose controller knows the setting. */
  public int getFirstFormatVersion() {
    return switch (this) {
      case REPLACEMENT_PAUSED_UNTIL, SPARE_REUSE, SPLIT_DELAY -> FormatVersion.V5;
      default -> FormatVersion.V4;
    };
  }

  public String getDescription() {
    return description;
  }

  /** Returns the stored form of {@code text}, or throws INVALID_ARGUMENT. */
  public String normalizeValue(String text) {
    Limits.checkLimit("the length of " + getKey(), text.length(), MAX_VALUE_LENGTH, "characters");
    try {
      return normalizer.apply(text.strip().toLowerCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new PomeloException(ErrorCode.INVALID_ARGUMENT, getKey() + ": " + e.getMessage(), e);
    }
  }

  /** Throws IllegalArgumentException unless {@code text} is an integer in the closed range. */
  public static int parseInteger(String text, int minimum, int maximum) {
    if (text.matches("\\d{1,9}")) {
      int value = Integer.parseInt(text);
      if (value >= minimum && value <= maximum) {
        return value;
      }
    }
    throw new IllegalArgumentException(
        "'" + text + "' must be an integer from " + minimum + " to " + maximum);
  }

  public static int parseConnectionLimit(String text) {
    return parseInteger(text, MIN_CONNECTION_LIMIT, MAX_CONNECTION_LIMIT);
  }

  /** Throws IllegalArgumentException unless {@code text} is from one second to a year. */
  public static Duration parseInterval(String text) {
    Duration interval = Units.parseDuration(text);
    if (interval.toSeconds() < 1 || interval.toDays() > MAX_DURATION_DAYS) {
      throw new IllegalArgumentException(
          "'" + text + "' must be from 1s to " + MAX_DURATION_DAYS + "d");
    }
    return interval;
  }

  /** Returns a zone's name in lower case, or an empty string for {@code none}. */
  public static String normalizeZone(String text) {
    if (!text.matches("[\\w.-]{1,63}")) {
      throw new IllegalArgumentException(
          "zone '" + text + "' must have 1 to 63 letters, digits, '.', '_' or '-'");
    }
    return text.equalsIgnoreCase("none") ? "" : text.toLowerCase(Locale.ROOT);
  }

  private static String normalizeInteger(String text, int minimum, int maximum) {
    return Integer.toString(parseInteger(text, minimum, maximum));
  }

  private static String normalizeSpareReuse(String text) {
    if (!text.equals(ANY_GROUP) && !text.equals(SPARE_REUSE.defaultValue)) {
      throw new IllegalArgumentException(
          "'%s' must be %s or %s".formatted(text, SPARE_REUSE.defaultValue, ANY_GROUP));
    }
    return text;
  }

  private static String normalizeConnectionLimit(String text) {
    return Integer.toString(parseConnectionLimit(text));
  }

  private static String normalizeDuration(String text) {
    return Units.formatDuration(parseInterval(text));
  }

  private static String normalizeTime(String text) {
    try {
      return OffsetDateTime.parse(text).toInstant().toString();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "'" + text + "' must be a time with its offset, such as 2027-01-31T22:00Z", e);
    }
  }

  private static String normalizeRate(String text) {
    long byteCount = Units.parseSize(text.replaceFirst("/s$", ""));
    if (byteCount < MIN_RATE_BYTES || byteCount > MAX_RATE_BYTES) {
      throw new IllegalArgumentException(
          "'%s' must be from %s to %s"
              .formatted(text, Units.formatSize(MIN_RATE_BYTES), Units.formatSize(MAX_RATE_BYTES)));
    }
    return Units.formatSize(byteCount);
  }

  private static String normalizeLogLevels(String text) {
    String levels = text.replaceAll("\\s*([,=])\\s*", "$1");
    for (String entry : levels.split(",", -1)) {
      if (!entry.matches("([a-z][a-z.]*=)?(error|warn|info|debug|trace)")) {
        throw new IllegalArgumentException(
            "'"
                + entry
                + "' must be LEVEL or PACKAGE=LEVEL, with the level error, warn, info, debug or trace");
      }
    }
    return levels;
  }
}
