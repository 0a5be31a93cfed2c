package io.pomelo.protocol;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Parses and formats durations ({@code 500ms}, {@code 1h30m}) and sizes ({@code 2GiB}). */
public final class Units {
  private record Unit(String symbol, long multiplier, List<String> aliases) {
    Unit(String symbol, long multiplier, String... aliases) {
      this(symbol, multiplier, List.of(aliases));
    }

    boolean hasName(String name) {
      return symbol.equalsIgnoreCase(name) || aliases.stream().anyMatch(name::equalsIgnoreCase);
    }
  }

  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,20}(?:\\.\\d{1,20})?)\\s*(\\p{Alpha}+)\\s*");

  // Formatting uses the first unit that divides the value.
  private static final List<Unit> DURATION_UNITS =
      List.of(
          new Unit("d", 86_400_000_000_000L, "day", "days"),
          new Unit("h", 3_600_000_000_000L, "hour", "hours"),
          new Unit("m", 60_000_000_000L, "min", "minute", "minutes"),
          new Unit("s", 1_000_000_000L, "sec", "second", "seconds"),
          new Unit("ms", 1_000_000L),
          new Unit("us", 1_000L),
          new Unit("ns", 1));
  private static final List<Unit> SIZE_UNITS =
      List.of(
          new Unit("TiB", 1L << 40, "Ti"),
          new Unit("TB", 1_000_000_000_000L),
          new Unit("GiB", 1L << 30, "Gi"),
          new Unit("GB", 1_000_000_000L),
          new Unit("MiB", 1L << 20, "Mi"),
          new Unit("MB", 1_000_000L),
          new Unit("KiB", 1L << 10, "Ki"),
          new Unit("kB", 1_000L),
          new Unit("B", 1));

  private Units() {}

  /**
   * Parses numbers with descending units ({@code 1h30m}) or ISO 8601 ({@code PT30M}), in any letter
   * case, or throws {@link IllegalArgumentException}.
   */
  public static Duration parseDuration(String text) {
    if (text.strip().regionMatches(true, 0, "P", 0, 1)) {
      return parseIsoDuration(text);
    }
    return Duration.ofNanos(parseQuantity("duration", text, DURATION_UNITS));
  }

  /** Returns the size in bytes, or throws {@link IllegalArgumentException}. */
  public static long parseSize(String text) {
    return parseQuantity("size", text, SIZE_UNITS);
  }

  /** Returns the exact text that {@link #parseDuration} reads back. */
  public static String formatDuration(Duration duration) {
    return duration.isZero() ? "0s" : formatQuantity(duration.toNanos(), DURATION_UNITS);
  }

  /** Returns the exact text that {@link #parseSize} reads back. */
  public static String formatSize(long byteCount) {
    return byteCount == 0 ? "0B" : formatQuantity(byteCount, SIZE_UNITS);
  }

  private static Duration parseIsoDuration(String text) {
    String error =
        "duration '"
            + text
            + "' must be non-negative ISO 8601 in days, hours, minutes and seconds, such as PT30M, of at most 292 years";
    if (text.contains("-")) {
      throw new IllegalArgumentException(error);
    }
    try {
      return Duration.ofNanos(Duration.parse(text.strip()).toNanos());
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(error, e);
    }
  }

  private static long parseQuantity(String kind, String text, List<Unit> units) {
    String quantity = text.strip();
    if (quantity.equals("0")) {
      return 0;
    }
    Matcher matcher = QUANTITY.matcher(quantity);
    BigDecimal sum = BigDecimal.ZERO;
    for (Unit unit : units) {
      if (matcher.lookingAt() && unit.hasName(matcher.group(2))) {
        sum =
            sum.add(
                new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.multiplier())));
        if (sum.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
          throw new IllegalArgumentException(kind + " '" + text + "' is too large");
        }
        if (matcher.end() == quantity.length()) {
          return sum.setScale(0, RoundingMode.CEILING).longValueExact();
        }
        matcher.region(matcher.end(), quantity.length());
      }
    }
    throw new IllegalArgumentException(
        kind
            + " '"
            + text
            + "' must be a non-negative number followed by one of the units "
            + units.stream().map(Unit::symbol).collect(Collectors.joining(", ")));
  }

  private static String formatQuantity(long value, List<Unit> units) {
    Unit unit =
        units.stream()
            .filter(candidate -> value % candidate.multiplier() == 0)
            .findFirst()
            .orElseThrow();
    return (value / unit.multiplier()) + unit.symbol();
  }
}
