package io.pomelo.client.filter;

import java.util.EnumSet;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a filter into tokens, and looks one token ahead. */
final class FilterTokenizer {
  /** Each but the last is a named group of {@link #TOKEN}. */
  enum Kind {
    STRING,
    REAL,
    INTEGER,
    WORD,
    SYMBOL,
    END
  }

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?:\\s++|--[^\\r\\n]*+|/\\*.*?\\*/)*+(?:"
              + "'(?<STRING>(?:[^']++|'')*+)'"
              + "|(?<REAL>(?:\\d++\\.\\d*+|\\.\\d++)(?:e[+-]?\\d++)?|\\d++e[+-]?\\d++)"
              + "|(?<INTEGER>\\d++)l?"
              + "|(?<WORD>[\\p{L}_$][\\p{L}\\w$]*+)"
              + "|(?<SYMBOL><>|<=|>=|.)"
              + "|\\z)",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private final Matcher matcher;
  private Kind kind = Kind.END;
  private String text = "";

  FilterTokenizer(String expression) {
    matcher = TOKEN.matcher(expression);
    readNextToken();
  }

  Kind getKind() {
    return kind;
  }

  /** Returns the next token in upper case if it is a word or a symbol, and otherwise "". */
  String peekKeyword() {
    return kind == Kind.WORD || kind == Kind.SYMBOL ? text.toUpperCase(Locale.ROOT) : "";
  }

  boolean trySkip(String keyword) {
    boolean isNext = peekKeyword().equals(keyword);
    if (isNext) {
      readNextToken();
    }
    return isNext;
  }

  void skip(String keyword) {
    if (!trySkip(keyword)) {
      throw newSyntaxError("'" + keyword + "'");
    }
  }

  /** Consumes the next token, and returns its text or the value of its string literal. */
  String takeToken() {
    String token = kind == Kind.STRING ? text.replace("''", "'") : text;
    readNextToken();
    return token;
  }

  IllegalArgumentException newSyntaxError(String expected) {
    return new IllegalArgumentException(
        kind == Kind.END
            ? "expected " + expected + " at the end"
            : "expected %s, but found '%s' at index %d"
                .formatted(expected, text, matcher.start(kind.name())));
  }

  private void readNextToken() {
    kind = Kind.END;
    // The pattern matches at every index, so the search skips nothing.
    if (matcher.find()) {
      for (Kind candidate : EnumSet.range(Kind.STRING, Kind.SYMBOL)) {
        if (matcher.group(candidate.name()) != null) {
          kind = candidate;
          text = matcher.group(candidate.name());
        }
      }
    }
  }
}
