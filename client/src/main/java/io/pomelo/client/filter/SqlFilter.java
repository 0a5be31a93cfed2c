package io.pomelo.client.filter;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import java.util.Map;

/**
 * A SQL92 condition on a message's tag and properties. Thread-safe.
 *
 * <p>An evaluation scans a property once for all {@code CONTAINS} terms and parses it once for all
 * numeric terms, so many terms do not multiply the cost of a large property.
 */
public final class SqlFilter {
  private final String expression;
  private final Condition condition;

  private SqlFilter(String expression, Dialect dialect) {
    Limits.checkLimit(
        "SQL filter length", expression.length(), Limits.MAX_FILTER_LENGTH, "characters");
    this.expression = expression;
    try {
      this.condition = new FilterParser(expression, dialect).parseFilter();
    } catch (IllegalArgumentException e) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "SQL filter '" + expression + "' is invalid: " + e.getMessage(),
          e);
    }
  }

  /** Compiles a native consumer's filter, or throws INVALID_ARGUMENT or LIMIT_EXCEEDED. */
  public static SqlFilter parse(String expression) {
    return new SqlFilter(expression, Dialect.NATIVE);
  }

  /** Like {@link #parse}, for a filter that must select what a RocketMQ broker would. */
  public static SqlFilter parseRocketMq(String expression) {
    return new SqlFilter(expression, Dialect.ROCKETMQ);
  }

  public String getExpression() {
    return expression;
  }

  /** Returns whether the condition is true, not false or unknown. An empty {@code tag} is null. */
  public boolean matches(String tag, Map<String, String> properties) {
    Evaluation evaluation = new Evaluation(tag, properties);
    return condition.evaluate(evaluation) == Truth.TRUE && !evaluation.hasFailed();
  }
}
