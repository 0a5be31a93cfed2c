package io.pomelo.cli.common;

import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Creates converters of option values. */
public final class Converters {
  /**
   * Leaves a leading comma to the converter. Splitting "," would give no values, like an absent
   * option.
   */
  public static final String LIST_SEPARATOR = "(?<=[^,]),";

  private Converters() {}

  /** Adapts a parser so that its error message is shown without the exception's class name. */
  public static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }
}
