package io.pomelo.client.filter;

import io.pomelo.client.filter.Operand.Numeral;
import io.pomelo.client.filter.Operand.Property;
import io.pomelo.client.filter.Operand.Text;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the terms of one filter. A type error is an {@link IllegalArgumentException}. */
final class Conditions {
  /** The CONTAINS terms of one property. */
  private static final class SubstringSearch {
    final List<String> patterns = new ArrayList<>();
    SubstringMatcher matcher = new SubstringMatcher(List.of());
    int[] patternIds = {};
  }

  private final boolean isRocketMq;
  private final Map<String, SubstringSearch> searchesByName = new HashMap<>();

  Conditions(Dialect dialect) {
    isRocketMq = dialect == Dialect.ROCKETMQ;
  }

  /** Call this after creating the last term, and before evaluating any. */
  void compileSearches() {
    for (SubstringSearch search : searchesByName.values()) {
      search.matcher = new SubstringMatcher(search.patterns);
      search.patternIds = search.patterns.stream().mapToInt(search.matcher::getPatternId).toArray();
    }
  }

  Numeral createNumeral(String text, boolean isInteger) {
    NumberType type = NumberType.DECIMAL;
    if (isRocketMq && isInteger) {
      type = NumberType.INT.parseNumber(text).isPresent() ? NumberType.INT : NumberType.LONG;
    } else if (isRocketMq) {
      type = NumberType.DOUBLE;
    }
    if (type.parseNumber(text).isEmpty()) {
      throw new IllegalArgumentException("the number " + text + " is out of range");
    }
    return new Numeral(text, type);
  }

  /** RocketMQ treats a property that stands alone as false, whatever its value. */
  Condition toCondition(Operand operand) {
    return operand instanceof Property && isRocketMq
        ? testProperty(operand, "a condition", value -> false)
        : toBoolean(operand);
  }

  Condition testNull(Operand operand) {
    Predicate<Evaluation> isNull = createNullTest(operand);
    return evaluation -> Truth.of(isNull.test(evaluation));
  }

  Condition testMembership(Operand operand, Set<String> values) {
    return testProperty(operand, "IN", values::contains);
  }

  /** {@code operator} is CONTAINS, STARTSWITH or ENDSWITH. */
  Condition testSubstring(Operand operand, String operator, String pattern, boolean isNegated) {
    String name = getPropertyName(operand, operator);
    BiPredicate<Evaluation, String> test =
        switch (operator) {
          case "STARTSWITH" -> (evaluation, value) -> value.startsWith(pattern);
          case "ENDSWITH" -> (evaluation, value) -> value.endsWith(pattern);
          default -> addSearch(name, pattern);
        };
    if (isRocketMq && pattern.isEmpty()) {
      return evaluation -> Truth.FALSE;
    }
    Truth absentValue = isRocketMq ? Truth.FALSE : Truth.UNKNOWN;
    return evaluation -> {
      String value = evaluation.findProperty(name);
      return value == null ? absentValue : Truth.of(test.test(evaluation, value) != isNegated);
    };
  }

  Condition testEquality(Operand left, Operand right) {
    Condition equality;
    if (left instanceof Numeral || right instanceof Numeral) {
      equality = compareNumbers(left, right, order -> order == 0);
    } else if (left instanceof Condition || right instanceof Condition) {
      equality = compareBooleans(toBoolean(left), toBoolean(right));
    } else {
      equality =
          evaluation -> {
            String leftText = findText(left, evaluation);
            String rightText = findText(right, evaluation);
            return leftText == null || rightText == null
                ? Truth.UNKNOWN
                : Truth.of(leftText.equals(rightText));
          };
    }
    if (!isRocketMq || !(right instanceof Property)) {
      return equality;
    }
    // In RocketMQ, an absent property on the right equals only another absent one.
    Condition isLeftNull = testNull(left);
    Predicate<Evaluation> isRightNull = createNullTest(right);
    return evaluation ->
        (isRightNull.test(evaluation) ? isLeftNull : equality).evaluate(evaluation);
  }

  /** {@code orderTest} receives a value whose sign is that of the left minus the right operand. */
  Condition compareNumbers(Operand left, Operand right, IntPredicate orderTest) {
    NumberType type =
        Stream.of(left, right)
            .filter(Numeral.class::isInstance)
            .map(operand -> ((Numeral) operand).type())
            .max(Comparator.naturalOrder())
            .orElse(isRocketMq ? NumberType.DOUBLE : NumberType.DECIMAL);
    Function<Evaluation, Optional<Number>> leftReader = toNumber(left, type);
    Function<Evaluation, Optional<Number>> rightReader = toNumber(right, type);
    Predicate<Evaluation> hasNull = createNullTest(left).or(createNullTest(right));
    return evaluation -> {
      Optional<Number> leftNumber = leftReader.apply(evaluation);
      Optional<Number> rightNumber = rightReader.apply(evaluation);
      if (leftNumber.isPresent() && rightNumber.isPresent()) {
        return Truth.of(orderTest.test(type.compareNumbers(leftNumber.get(), rightNumber.get())));
      }
      if (isRocketMq && !hasNull.test(evaluation)) {
        evaluation.markFailed();
      }
      return Truth.UNKNOWN;
    };
  }

  private BiPredicate<Evaluation, String> addSearch(String name, String pattern) {
    SubstringSearch search = searchesByName.computeIfAbsent(name, key -> new SubstringSearch());
    int index = search.patterns.size();
    search.patterns.add(pattern);
    return (evaluation, value) ->
        evaluation.findSubstrings(name, value, search.matcher).get(search.patternIds[index]);
  }

  private static Condition compareBooleans(Condition left, Condition right) {
    return evaluation -> {
      Truth leftValue = left.evaluate(evaluation);
      Truth rightValue = right.evaluate(evaluation);
      return leftValue == Truth.UNKNOWN || rightValue == Truth.UNKNOWN
          ? Truth.UNKNOWN
          : Truth.of(leftValue == rightValue);
    };
  }

  private static Predicate<Evaluation> createNullTest(Operand operand) {
    return operand instanceof Condition condition
        ? evaluation -> condition.evaluate(evaluation) == Truth.UNKNOWN
        : evaluation ->
            operand instanceof Property property
                && evaluation.findProperty(property.name()) == null;
  }

  private static Condition toBoolean(Operand operand) {
    return operand instanceof Condition condition
        ? condition
        : testProperty(operand, "a condition", Boolean::parseBoolean);
  }

  private static Function<Evaluation, Optional<Number>> toNumber(Operand operand, NumberType type) {
    if (operand instanceof Numeral numeral) {
      Optional<Number> number = type.parseNumber(numeral.text());
      return evaluation -> number;
    }
    String name = getPropertyName(operand, "a numeric comparison");
    return evaluation ->
        Optional.ofNullable(evaluation.findProperty(name))
            .flatMap(value -> evaluation.parseNumber(name, value, type));
  }

  private static @Nullable String findText(Operand operand, Evaluation evaluation) {
    return operand instanceof Property property
        ? evaluation.findProperty(property.name())
        : ((Text) operand).value();
  }

  private static Condition testProperty(Operand operand, String use, Predicate<String> test) {
    String name = getPropertyName(operand, use);
    return evaluation -> {
      String value = evaluation.findProperty(name);
      return value == null ? Truth.UNKNOWN : Truth.of(test.test(value));
    };
  }

  private static String getPropertyName(Operand operand, String use) {
    if (operand instanceof Property property) {
      return property.name();
    }
    String description = "a boolean value";
    if (operand instanceof Text text) {
      description = "the string '" + text.value() + "'";
    } else if (operand instanceof Numeral numeral) {
      description = "the number " + numeral.text();
    }
    throw new IllegalArgumentException(description + " has the wrong type for " + use);
  }
}
