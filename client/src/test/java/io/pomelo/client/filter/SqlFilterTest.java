package io.pomelo.client.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  @Test
  void refusesExcessiveLengthAndNesting() {
    assertThatThrownBy(() -> SqlFilter.parse("a".repeat(Limits.MAX_FILTER_LENGTH + 1)))
        .hasMessageContaining("above the limit");
    assertThatThrownBy(() -> SqlFilter.parse("(".repeat(Limits.MAX_FILTER_LENGTH)))
        .isInstanceOf(PomeloException.class);
  }
}
