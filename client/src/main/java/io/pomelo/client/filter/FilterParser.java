package io.pomelo.client.filter;

import io.pomelo.client.filter.FilterTokenizer.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Compiles a filter by recursive descent. An invalid one is an {@link IllegalArgumentException}.
 *
 * <pre>
 * or         and (OR and)*
 * and        not (AND not)*
 * not        NOT not | predicate
 * predicate  operand [comparator operand | IS [NOT] NULL | [NOT] BETWEEN operand AND operand
 *            | [NOT] IN ( string, ... ) | [NOT] (CONTAINS | STARTSWITH | ENDSWITH) string]
 * operand    name | string | [+ | -] number | TRUE | FALSE | ( or )
 * </pre>
 */
final class FilterParser {
  /** Bounds the stack of parsing and of evaluation. */
  private static final int MAX_NESTING_DEPTH = 256;

  private static final Set<String> RESERVED_WORDS =
      Set.of("AND", "OR", "NOT", "IN", "IS", "BETWEEN", "NULL");
  private static final Set<String> SUBSTRING_OPERATORS =
      Set.of("CONTAINS", "STARTSWITH", "ENDSWITH");
  private static final Map<String, IntPredicate> ORDER_TESTS =
      Map.of(
          "<",
          order -> order < 0,
          "<=",
          order -> order <= 0,
          ">",
          order -> order > 0,
          ">=",
          order -> order >= 0);

  private final FilterTokenizer tokens;
  private final Conditions conditions;
  private int nestingDepth;

  FilterParser(String expression, Dialect dialect) {
    tokens = new FilterTokenizer(expression);
    conditions = new Conditions(dialect);
  }

  Condition parseFilter() {
    Operand filter = parseOr();
    if (tokens.getKind() != Kind.END) {
      throw tokens.newSyntaxError("a supported operator or the end");
    }
    conditions.compileSearches();
    return conditions.toCondition(filter);
  }

  private Operand parseOr() {
    return parseTerms("OR", Truth.TRUE, () -> parseTerms("AND", Truth.FALSE, this::parseNot));
  }

  private Operand parseTerms(String operator, Truth decisiveValue, Supplier<Operand> termParser) {
    List<Operand> terms = new ArrayList<>();
    do {
      terms.add(termParser.get());
    } while (tokens.trySkip(operator));
    return terms.size() == 1
        ? terms.get(0)
        : Condition.join(terms.stream().map(conditions::toCondition).toList(), decisiveValue);
  }

  private Operand parseNot() {
    if (nestingDepth++ > MAX_NESTING_DEPTH) {
      throw new IllegalArgumentException(
          "it is nested more than " + MAX_NESTING_DEPTH + " levels deep");
    }
    Operand result =
        tokens.trySkip("NOT") ? conditions.toCondition(parseNot()).negate() : parsePredicate();
    nestingDepth--;
    return result;
  }

  private Operand parsePredicate() {
    Operand left = parseOperand();
    IntPredicate orderTest = ORDER_TESTS.get(tokens.peekKeyword());
    if (orderTest != null) {
      tokens.takeToken();
      return conditions.compareNumbers(left, parseOperand(), orderTest);
    } else if (tokens.trySkip("=")) {
      return conditions.testEquality(left, parseOperand());
    } else if (tokens.trySkip("<>")) {
      return conditions.testEquality(left, parseOperand()).negate();
    } else if (tokens.trySkip("IS")) {
      boolean isNegated = tokens.trySkip("NOT");
      tokens.skip("NULL");
      return negateIf(isNegated, conditions.testNull(left));
    }
    return parseNegatablePredicate(left, tokens.trySkip("NOT"));
  }

  private Operand parseNegatablePredicate(Operand left, boolean isNegated) {
    String operator = tokens.peekKeyword();
    if (SUBSTRING_OPERATORS.contains(operator)) {
      tokens.takeToken();
      return conditions.testSubstring(left, operator, parseString(), isNegated);
    } else if (tokens.trySkip("IN")) {
      return negateIf(isNegated, conditions.testMembership(left, parseStringList()));
    } else if (tokens.trySkip("BETWEEN")) {
      Condition lowerBound = conditions.compareNumbers(left, parseOperand(), order -> order >= 0);
      tokens.skip("AND");
      Condition upperBound = conditions.compareNumbers(left, parseOperand(), order -> order <= 0);
      return negateIf(isNegated, Condition.join(List.of(lowerBound, upperBound), Truth.FALSE));
    } else if (isNegated) {
      throw tokens.newSyntaxError("BETWEEN, IN, CONTAINS, STARTSWITH or ENDSWITH");
    }
    return left;
  }

  private Operand parseOperand() {
    if (tokens.trySkip("(")) {
      Operand operand = parseOr();
      tokens.skip(")");
      return operand;
    } else if (tokens.trySkip("TRUE")) {
      return (Condition) evaluation -> Truth.TRUE;
    } else if (tokens.trySkip("FALSE")) {
      return (Condition) evaluation -> Truth.FALSE;
    } else if (tokens.getKind() == Kind.STRING) {
      return new Operand.Text(tokens.takeToken());
    } else if (tokens.getKind() == Kind.WORD && !RESERVED_WORDS.contains(tokens.peekKeyword())) {
      return new Operand.Property(tokens.takeToken());
    }
    String sign = Set.of("+", "-").contains(tokens.peekKeyword()) ? tokens.takeToken() : "";
    Kind kind = tokens.getKind();
    if (kind != Kind.INTEGER && kind != Kind.REAL) {
      throw tokens.newSyntaxError(
          sign.isEmpty() ? "a name, a number or a string in single quotes" : "a number");
    }
    return conditions.createNumeral(sign + tokens.takeToken(), kind == Kind.INTEGER);
  }

  private Set<String> parseStringList() {
    Set<String> values = new HashSet<>();
    tokens.skip("(");
    do {
      values.add(parseString());
    } while (tokens.trySkip(","));
    tokens.skip(")");
    return values;
  }

  private String parseString() {
    if (tokens.getKind() != Kind.STRING) {
      throw tokens.newSyntaxError("a string in single quotes");
    }
    return tokens.takeToken();
  }

  private static Condition negateIf(boolean isNegated, Condition condition) {
    return isNegated ? condition.negate() : condition;
  }
}
