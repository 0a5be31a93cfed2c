package io.pomelo.client.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlFilterTest {
  private static final Map<String, String> PROPERTIES =
      Map.of(
          "amount",
          "150",
          "price",
          "9.5",
          "id",
          "9007199254740993",
          "zip",
          "007",
          "gift",
          "true",
          "city",
          "杭州",
          "note",
          "it's 50%_off! LIKE new");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "amount > 100 AND amount <= 150",
        "amount BETWEEN 100 AND 200",
        "amount = '150'",
        "amount = 150",
        "amount > -1.5",
        "price < 9.75",
        "id = 9007199254740993",
        "zip = '007'",
        "gift = TRUE",
        "TAGS IN ('paid', 'shipped')",
        "city NOT IN ('北京')",
        "absent IS NULL AND city IS NOT NULL",
        "absent = 1 OR city = '杭州'",
        "city startswith '杭' and city ENDSWITH '州'",
        "note CONTAINS '''s 50%_off!'",
        "note NOT CONTAINS '5_%'",
        "note CONTAINS 'LIKE'",
        "note <> 'a CONTAINS ''b'''",
        "/* it's like */ amount = 150 -- like that"
      })
  void matchesTrueCondition(String expression) {
    assertThat(SqlFilter.parse(expression).matches("paid", PROPERTIES)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "amount > 150",
        "id = 9007199254740992",
        "zip = '7'",
        "absent = 1",
        "absent <> 1",
        "NOT (absent > 1)",
        "absent NOT CONTAINS 'a'",
        "city > 1",
        "city STARTSWITH '州'",
        "city CONTAINS '.'",
        "TAGS IS NOT NULL"
      })
  void skipsFalseOrUnknownCondition(String expression) {
    assertThat(SqlFilter.parse(expression).matches("", PROPERTIES)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "amount >",
        "amount > 'a'",
        "city = 'open",
        "1 + 2",
        "amount = 1 junk",
        "note LIKE '%a%'",
        "XPATH '//a'",
        "city = \"a\""
      })
  void refusesInvalidExpression(String expression) {
    assertThatThrownBy(() -> SqlFilter.parse(expression))
        .isInstanceOf(PomeloException.class)
        .hasMessageStartingWith("SQL filter '" + expression + "' is invalid: ");
  }

  @ParameterizedTest
  @CsvSource({
    "a > 100, 2147483648, true",
    "a > 100, 150.5, true",
    "a > 100, 100.0, false",
    "a > 100, 1e30, true",
    "a = 100, ' 100.00 ', true",
    "a < 0.3, 0.29999999999999999, true",
    "a < 18446744073709551616, 18446744073709551615, true",
    "a BETWEEN 1 AND 2, 1.5, true",
    "a <> 5, 5.5, true",
    "a <> 5, abc, false",
    "NOT (a > 4), 5.5, false",
    "NOT (a > 4), abc, false",
    "NOT a > 4, 3, true",
    "a > 4 OR a = 'abc', abc, true",
    "a NOT BETWEEN 1 AND 2, abc, false"
  })
  void comparesNumbersByValueAndOtherTextAsUnknown(
      String expression, String value, boolean expected) {
    assertThat(SqlFilter.parse(expression).matches("", Map.of("a", value))).isEqualTo(expected);
  }

  @Test
  void manySubstringTermsAgreeWithStringContains() {
    Random random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      String value = createText(random, 30);
      String expression =
          Stream.generate(() -> createText(random, 6))
              .limit(1 + random.nextInt(12))
              .map(
                  pattern ->
                      "a " + (value.contains(pattern) ? "" : "NOT ") + "CONTAINS '" + pattern + "'")
              .collect(Collectors.joining(" AND "));
      assertThat(SqlFilter.parse(expression).matches("", Map.of("a", value)))
          .as("%s for '%s'", expression, value)
          .isTrue();
    }
  }

  @Test
  void acceptsLongFiltersAndDeepNesting() {
    for (String expression :
        List.of(
            "a=1 OR ".repeat(2300) + "amount=150",
            "(".repeat(256) + "amount=150" + ")".repeat(256),
            "amount <> '" + "''".repeat(8000) + "'",
            "/**/".repeat(4000) + "amount=150")) {
      assertThat(SqlFilter.parse(expression).matches("", PROPERTIES)).isTrue();
    }
  }

  @Test
  void refusesExcessiveLengthAndNesting() {
    assertThatThrownBy(() -> SqlFilter.parse("a".repeat(Limits.MAX_FILTER_LENGTH + 1)))
        .hasMessageContaining("above the limit");
    assertThatThrownBy(() -> SqlFilter.parse("(".repeat(Limits.MAX_FILTER_LENGTH)))
        .isInstanceOf(PomeloException.class);
  }

  private static String createText(Random random, int maxLength) {
    return random
        .ints(random.nextInt(maxLength), 'a', 'd')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }
}
