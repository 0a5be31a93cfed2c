package io.pomelo.client.filter;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.selector.filter.BooleanExpression;
import org.apache.activemq.artemis.selector.filter.FilterException;
import org.apache.activemq.artemis.selector.filter.Filterable;
import org.apache.activemq.artemis.selector.impl.SelectorParser;
import org.jspecify.annotations.Nullable;

/**
 * A SQL92 condition on a message's tag and properties, in RocketMQ's dialect. Thread-safe.
 *
 * <p>That dialect derives from the JMS selector language, which Apache Artemis evaluates here. Its
 * three string operators are rewritten to {@code LIKE}.
 */
public final class SqlFilter {
  private static final String TAG_IDENTIFIER = "TAGS";

  /** Makes the library convert a property, which is always a string, to the type of a literal. */
  private static final String CONVERSION_OPTION = "convert_string_expressions: ";

  private static final String LITERAL = "'(?:[^']++|'')*+'";

  /** Matches literals and comments too, so that words inside them are not taken for operators. */
  private static final Pattern TOKEN =
      Pattern.compile(
          LITERAL
              + "|--[^\\r\\n]*+|/\\*.*?\\*/|(CONTAINS|STARTSWITH|ENDSWITH)\\s*+("
              + LITERAL
              + ")|([a-z_$][\\w$]*+|\")|0x\\p{XDigit}++|\\d++l?",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  /** Library syntax that the dialect lacks. A general LIKE pattern can backtrack for minutes. */
  private static final Set<String> UNSUPPORTED_TOKENS = Set.of("LIKE", "XPATH", "XQUERY", "\"");

  private final String expression;
  private final BooleanExpression condition;

  private SqlFilter(String expression, BooleanExpression condition) {
    this.expression = expression;
    this.condition = condition;
  }

  /** Compiles {@code expression}, or throws INVALID_ARGUMENT or LIMIT_EXCEEDED. */
  public static SqlFilter parse(String expression) {
    Limits.checkLimit(
        "SQL filter length", expression.length(), Limits.MAX_FILTER_LENGTH, "characters");
    try {
      String selector =
          TOKEN
              .matcher(expression)
              .replaceAll(token -> Matcher.quoteReplacement(rewriteToken(token)));
      return new SqlFilter(expression, SelectorParser.parse(CONVERSION_OPTION + selector + "\n"));
    } catch (FilterException | IllegalArgumentException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      String reason =
          Objects.requireNonNullElse(cause.getMessage(), cause.toString())
              .lines()
              .findFirst()
              .orElse("");
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, "SQL filter '" + expression + "' is invalid: " + reason, e);
    }
  }

  public String getExpression() {
    return expression;
  }

  /** Returns whether the condition is true, not false or unknown. An empty {@code tag} is null. */
  public boolean matches(String tag, Map<String, String> properties) {
    try {
      return Boolean.TRUE.equals(condition.evaluate(new FilterInput(tag, properties)));
    } catch (FilterException | RuntimeException | StackOverflowError e) {
      // As in RocketMQ, a message on which the condition cannot be evaluated does not match.
      return false;
    }
  }

  private static String rewriteToken(MatchResult token) {
    String word = token.group(3);
    if (word != null && UNSUPPORTED_TOKENS.contains(word.toUpperCase(Locale.ROOT))) {
      throw new IllegalArgumentException(
          word + " is not supported; use single quotes, and CONTAINS, STARTSWITH or ENDSWITH");
    }
    String operator = token.group(1);
    if (operator == null) {
      return token.group();
    }
    String literal = token.group(2);
    String text = literal.substring(1, literal.length() - 1).replaceAll("[!%_]", "!$0");
    return " LIKE '"
        + (operator.equalsIgnoreCase("STARTSWITH") ? "" : "%")
        + text
        + (operator.equalsIgnoreCase("ENDSWITH") ? "" : "%")
        + "' ESCAPE '!' ";
  }

  private record FilterInput(String tag, Map<String, String> properties) implements Filterable {
    @Override
    public @Nullable Object getProperty(SimpleString identifier) {
      String name = identifier.toString();
      return name.equals(TAG_IDENTIFIER) && !tag.isEmpty() ? tag : properties.get(name);
    }

    @Override
    public <T> @Nullable T getBodyAs(Class<T> type) {
      return null;
    }

    @Override
    public @Nullable Object getLocalConnectionId() {
      return null;
    }
  }
}
