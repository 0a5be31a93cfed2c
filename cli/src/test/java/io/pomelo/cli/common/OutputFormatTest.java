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
  void escapesC1AndBidirectionalControlCharacters() {
    String text = new String(new int[] {0x7f, 0x9b, 0x202e}, 0, 3);

    assertThat(OutputFormat.TABLE.formatObject(new Row(text, 1)))
        .contains("\"\\u007F\\u009B\\u202E\"");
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
