package io.pomelo.bench.plot;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Builds HTML or SVG. Every string argument is escaped, so that users' text stays text. */
final class Markup {
  static final int SVG_WIDTH = 880;

  /** The Okabe-Ito colors, which readers with a color vision deficiency can tell apart. */
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000");

  private final StringBuilder text = new StringBuilder();

  /** Starts an image, whose opaque background keeps it legible on a dark page. */
  static Markup startSvg(String title, int height) {
    return new Markup()
        .addLine(
            "<svg xmlns='http://www.w3.org/2000/svg' width='%1$d' height='%2$d' viewBox='0 0 %1$d %2$d' role='img' font-family='system-ui, sans-serif' font-size='12' fill='#333'>",
            SVG_WIDTH, height)
        .addLine("<title>%s</title><rect width='100%%' height='100%%' fill='#fff'/>", title)
        .addLine("<text x='12' y='22' font-size='15' font-weight='600'>%s</text>", title);
  }

  static String getColor(int index) {
    return COLORS.get(index % COLORS.size());
  }

  /** Returns at most three significant digits, with the suffix k or M. */
  static String formatNumber(double value) {
    if (value >= 1e3) {
      return value >= 1e6 ? formatDigits(value / 1e6) + "M" : formatDigits(value / 1e3) + "k";
    }
    return formatDigits(value);
  }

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

  private static String formatDigits(double value) {
    return BigDecimal.valueOf(value).round(new MathContext(3)).stripTrailingZeros().toPlainString();
  }

  private static String escapeText(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("'", "&#39;")
        .replaceAll("[\\p{Cntrl}&&[^\n]]", " ");
  }
}
