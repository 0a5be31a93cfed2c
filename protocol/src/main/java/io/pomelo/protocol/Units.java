package io.pomelo.protocol;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Parses and formats durations ({@code 500ms}, {@code 30m}) and sizes ({@code 2GiB}). */
public final class Units {
  private record Unit(String symbol, long multiplier) {}

  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,20}(?:\\.\\d{1,20})?)\\s*(\\p{Alpha}+)");

  // Formatting uses the first unit that divides the value.
  private static final List<Unit> DURATION_UNITS =
      List.of(
          new Unit("d", 86_400_000_000_000L),
          new Unit("h", 3_600_000_000_000L),
          new Unit("m", 60_000_000_000L),
          new Unit("s", 1_000_000_000L),
          new Unit("ms", 1_000_000L),
          new Unit("us", 1_000L),
          new Unit("ns", 1));
  private static final List<Unit> SIZE_UNITS =
      List.of(
          new Unit("TiB", 1L << 40),
          new Unit("TB", 1_000_000_000_000L),
          new Unit("GiB", 1L << 30),
          new Unit("GB", 1_000_000_000L),
          new Unit("MiB", 1L << 20),
          new Unit("MB", 1_000_000L),
          new Unit("KiB", 1L << 10),
          new Unit("kB", 1_000L),
          new Unit("B", 1));

  private Units() {}

  /** Parses a number and a unit in any letter case, or throws {@link IllegalArgumentException}. */
  public static Duration parseDuration(String text) {
    return Duration.ofNanos(parseQuantity("duration", text, DURATION_UNITS));
  }

  /** Returns the size in bytes; see {@link #parseDuration}. */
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

  private static long parseQuantity(String kind, String text, List<Unit> units) {
    String quantity = text.strip();
    if (quantity.equals("0")) {
      return 0;
    }
    Matcher matcher = QUANTITY.matcher(quantity);
    if (matcher.matches()) {
      for (Unit unit : units) {
        if (unit.symbol().equalsIgnoreCase(matcher.group(2))) {
          BigDecimal value =
              new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.multiplier()));
          if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
            throw new IllegalArgumentException(kind + " '" + text + "' is too large");
          }
          return value.setScale(0, RoundingMode.CEILING).longValueExact();
        }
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
