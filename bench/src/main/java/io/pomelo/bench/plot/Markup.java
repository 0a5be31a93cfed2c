package io.pomelo.bench.plot;

import java.util.Arrays;
import java.util.Locale;

/** Builds HTML. Every string argument is escaped, so that users' text stays text. */
final class Markup {
  private final StringBuilder text = new StringBuilder();

  @SuppressWarnings(
      "AnnotateFormatMethod") // The annotation would be this module's only use of its library.
  Markup addLine(String format, Object... arguments) {
    Object[] escaped =
        Arrays.stream(arguments)
            .map(argument -> argument instanceof String string ? escapeText(string) : argument)
            .toArray();
    return addFragment(String.format(Locale.ROOT, format, escaped));
  }

  /** Adds the result of another instance. */
  Markup addFragment(String fragment) {
    text.append(fragment).append('\n');
    return this;
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private static String escapeText(String text) {
    return replaceControlCharacters(text)
        .replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("'", "&#39;");
  }

  /** XML has no representation for most control characters. */
  static String replaceControlCharacters(String text) {
    return text.replaceAll("[\\p{Cntrl}&&[^\n]]", " ");
  }
}
