package io.pomelo.client.filter;

import java.math.BigDecimal;
import java.util.Optional;

/**
 * How text is read as a number. The first three are RocketMQ's, from the narrowest to the widest.
 */
enum NumberType {
  INT,
  LONG,
  DOUBLE,
  DECIMAL;

  /** Parsing a decimal takes quadratic time. This length fits every double without an exponent. */
  private static final int MAX_DECIMAL_LENGTH = 400;

  /** Returns empty if {@code text} is not a number of this type. */
  Optional<Number> parseNumber(String text) {
    try {
      return switch (this) {
        case INT -> Optional.of(Integer.valueOf(text));
        case LONG -> Optional.of(Long.valueOf(text));
        case DOUBLE -> Optional.of(Double.valueOf(text));
        case DECIMAL ->
            text.length() > MAX_DECIMAL_LENGTH
                ? Optional.empty()
                : Optional.of(new BigDecimal(text.strip()));
      };
    } catch (NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** Compares two results of {@link #parseNumber}. */
  int compareNumbers(Number left, Number right) {
    return switch (this) {
      case INT, LONG -> Long.compare(left.longValue(), right.longValue());
      case DOUBLE -> Double.compare(left.doubleValue(), right.doubleValue());
      case DECIMAL -> ((BigDecimal) left).compareTo((BigDecimal) right);
    };
  }
}
