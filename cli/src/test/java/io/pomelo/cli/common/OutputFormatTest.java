package io.pomelo.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class OutputFormatTest {
  record Row(String topicName, Integer queueCount) {}

  private static final List<Row> ROWS = List.of(new Row("orders", 8), new Row("a\nb", null));

  @Test
  void alignsATableAndQuotesControlCharacters() {
    assertThat(OutputFormat.TABLE.formatRows("topics", ROWS).lines())
        .containsExactly("TOPIC_NAME  QUEUE_COUNT", "orders      8", "\"a\\nb\"      -");
    assertThat(OutputFormat.TABLE.formatObject(ROWS.getFirst()).lines())
        .containsExactly("topic_name   orders", "queue_count  8");
    assertThat(OutputFormat.TABLE.formatRows("topics", List.of())).isEqualTo("No topics.");
  }

  @Test
  void writesJsonOnOneLine() {
    assertThat(OutputFormat.JSON.formatRows("topics", ROWS))
        .isEqualTo(
            """
        {"topics":[{"topic_name":"orders","queue_count":8},{"topic_name":"a\\nb","queue_count":null}]}\
        """);
  }
}
