package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.filter.SqlFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.rocketmq.filter.expression.BooleanExpression;
import org.apache.rocketmq.filter.expression.EvaluationContext;
import org.apache.rocketmq.filter.parser.SelectorParser;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares random filters with the filter library of the RocketMQ broker. */
class SqlFilterParityTest {
  private static final List<String> NAMES = List.of("a", "b", "absent");
  private static final List<String> VALUES =
      List.of(
          "",
          "abc",
          "5",
          "5.5",
          "5.0",
          " 5",
          "+5",
          "007",
          "-1",
          "2147483648",
          "1e1",
          "NaN",
          "true",
          "TRUE",
          "false");
  private static final List<String> NUMBERS =
      List.of("4", "5", "5L", "-1", "5.0", "5.5", ".5e1", "5000000000");
  private static final List<String> STRINGS = List.of("''", "'5'", "'abc'", "'b'", "'.5'");

  private final Random random = new Random(1);

  @Test
  void selectsTheSameMessagesAsRocketMq() throws Exception {
    for (int i = 0; i < 5000; i++) {
      String expression = createCondition(random.nextInt(4));
      SqlFilter filter = SqlFilter.parseRocketMq(expression);
      BooleanExpression reference = SelectorParser.parse(expression);
      for (String value : VALUES) {
        Map<String, String> properties = Map.of("a", value, "b", pickElement(VALUES));
        assertThat(filter.matches("", properties))
            .as("%s for %s", expression, properties)
            .isEqualTo(matchesReference(reference, properties));
      }
    }
  }

  private String createCondition(int depth) {
    if (depth == 0) {
      return createPredicate();
    }
    String operator = pickElement(List.of(" AND ", " OR "));
    String terms = createCondition(depth - 1) + operator + createCondition(random.nextInt(depth));
    return pickElement(List.of(terms, "(" + terms + ")", "NOT (" + terms + ")"));
  }

  private String createPredicate() {
    String name = pickElement(NAMES);
    String negation = pickElement(List.of(" ", " NOT "));
    String equality = pickElement(List.of(" = ", " <> "));
    String comparator = pickElement(List.of(" = ", " <> ", " < ", " <= ", " > ", " >= "));
    return switch (random.nextInt(10)) {
      case 0 -> name + comparator + pickElement(NUMBERS);
      case 1 -> pickElement(NUMBERS) + comparator + name;
      case 2 -> name + comparator + pickElement(NAMES);
      case 3 -> name + equality + pickElement(STRINGS);
      case 4 -> name + equality + pickElement(List.of("TRUE", "FALSE"));
      case 5 -> name + " IS" + negation + "NULL";
      case 6 -> name + negation + "IN (" + pickElement(STRINGS) + ", '007')";
      case 7 -> name + negation + "BETWEEN " + pickElement(List.of("1 AND 5", "5.1 AND 9.0"));
      case 8 ->
          name
              + negation
              + pickElement(List.of("CONTAINS ", "STARTSWITH ", "ENDSWITH "))
              + pickElement(STRINGS);
      default -> name;
    };
  }

  private String pickElement(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** The broker skips a message on which the evaluation throws. */
  private static boolean matchesReference(
      BooleanExpression reference, Map<String, String> properties) throws Exception {
    try {
      return Boolean.TRUE.equals(
          reference.evaluate(new PropertyContext(new HashMap<>(properties))));
    } catch (RuntimeException _) {
      return false;
    }
  }

  private record PropertyContext(Map<String, Object> keyValues) implements EvaluationContext {
    @Override
    public @Nullable Object get(String name) {
      return keyValues.get(name);
    }
  }
}
