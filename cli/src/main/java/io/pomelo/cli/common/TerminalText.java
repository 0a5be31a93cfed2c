package io.pomelo.cli.common;

import java.util.regex.Pattern;
import tools.jackson.core.io.JsonStringEncoder;

/** Keeps users' text from moving a terminal's cursor, or reordering the rest of its line. */
public final class TerminalText {
  /**
   * Controls, line and paragraph separators, and bidirectional embeddings, overrides and isolates.
   */
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\x{2028}-\\x{202E}\\x{2066}-\\x{2069}]");

  private TerminalText() {}

  /** Returns {@code text}, as a JSON string if it has a control character. */
  public static String quoteIfNeeded(String text) {
    if (!CONTROL_CHARACTER.matcher(text).find()) {
      return text;
    }
    StringBuilder quoted = new StringBuilder().append('"');
    JsonStringEncoder.getInstance().quoteAsString(text, quoted);
    return escapeJson(quoted.append('"').toString());
  }

  public static String replaceControlCharacters(String text) {
    return CONTROL_CHARACTER.matcher(text).replaceAll("?");
  }

  /** JSON itself escapes no character above U+001F. */
  static String escapeJson(String json) {
    return CONTROL_CHARACTER
        .matcher(json)
        .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
  }
}
