package io.pomelo.cli.common;

import io.pomelo.protocol.Units;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a point in time to epoch milliseconds. It guesses neither a time zone nor a unit. */
public final class TimeConverter implements ITypeConverter<Long> {
  public static final String FORMS = "now, -10m, +2h, 2027-01-08T07:00:00Z or epoch milliseconds";

  @Override
  public Long convert(String argument) {
    return parseTimeMs(argument, System.currentTimeMillis());
  }

  public static long parseTimeMs(String argument, long nowMs) {
    String text = argument.strip();
    try {
      if (text.equalsIgnoreCase("now")) {
        return nowMs;
      }
      if (text.startsWith("-") || text.startsWith("+")) {
        long differenceMs = Units.parseDuration(text.substring(1)).toMillis();
        return Math.max(0, text.startsWith("-") ? nowMs - differenceMs : nowMs + differenceMs);
      }
      // Epoch seconds have 10 digits, and would otherwise be read as a time in 1970.
      if (text.matches("0|\\d{12,14}")) {
        return Long.parseLong(text);
      }
      return Math.max(0, OffsetDateTime.parse(text.replace(' ', 'T')).toInstant().toEpochMilli());
    } catch (DateTimeException | IllegalArgumentException | ArithmeticException e) {
      throw new TypeConversionException(
          "time '"
              + argument
              + "' must have one of the forms "
              + FORMS
              + "; a date needs a time of day, and Z or an offset such as +08:00");
    }
  }
}
