package io.pomelo.cli.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.cli.produce.InputLine.TransactionAction;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.record.MessageRecord;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputLineParserTest {
  private final InputLineParser parser = new InputLineParser("orders");

  @Test
  void readsAllFields() {
    InputLine line =
        parseLine(
            """
        {"key":"order-1","tag":"paid","properties":{"a":"1","b":""},"delay_ms":500,
         "deliver_at_ms":null,"transaction":"Commit","body":"caf\\u00e9 \\"x\\"\\n"}""");
    ByteBuf record = Unpooled.buffer();
    line.message().getContent().writeRecord(record, 0, 0, 0, 0);

    assertThat(MessageRecord.getKey(record, 0)).isEqualTo("order-1");
    assertThat(MessageRecord.getTag(record, 0)).isEqualTo("paid");
    assertThat(MessageRecord.getProperties(record, 0)).isEqualTo(Map.of("a", "1", "b", ""));
    assertThat(MessageRecord.getBody(record, 0)).asString(UTF_8).isEqualTo("café \"x\"\n");
    assertThat(line.message().getDeliverAtMs(1000)).isEqualTo(1500);
    assertThat(line.transaction()).isEqualTo(TransactionAction.COMMIT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      plain text                                  | invalid JSON
      {"body":"x"                                 | invalid JSON
      ["x"]                                       | must be a JSON object
      {"body":"x"}{"body":"y"}                    | only one JSON object
                {"body_base64":"#"}                         | field 'body_base64' is not Base64
          {"key":"k"}                                  | field 'body' is missing
      {"body":"x","body":"y"}                     | Duplicate
      {"body":{"id":1}}                           | field 'body' must be a string, but is an object
      {"body":"x","key":17}                       | field 'key' must be a string, but is 17
      {"body":"x","delay":5}                      | unknown field 'delay'
      {"body":"x","delay_ms":"5s"}                | must be a number, but is the string '5s'
      {"body":"x","delay_ms":-1}                  | delay is -1 ms
      {"body":"x","delay_ms":9223372036854775807} | above the limit of 31622400000 ms
      {"body":"x","delay_ms":9223372036854775808} | out of range
      {"body":"x","deliver_at_ms":1800001800}     | not epoch seconds
      {"body":"x","deliver_at_ms":1800001800.25}  | not epoch seconds
      {"body":"x","delay_ms":1,"deliver_at_ms":2} | mutually exclusive
      {"body":"x","properties":{"a":null}}        | field 'a' must be a string, but is null
      {"body":"x","transaction":"abort"}          | commit, rollback or open, but is 'abort'
      """)
  void namesTheCauseOfRefusal(String line, String expectedError) {
    assertThatThrownBy(() -> parseLine(line))
        .isInstanceOf(PomeloException.class)
        .hasMessageContaining(expectedError);
  }

  @Test
  void roundsFractionalTimeUp() {
    InputLine line = parseLine("{\"body\":\"x\",\"deliver_at_ms\":1800000000000.25}");

    assertThat(line.message().getDeliverAtMs(0)).isEqualTo(1_800_000_000_001L);
  }

  @Test
  void refusesOtherEncodings() {
    String line = "{\"body\":\"café\"}";
    for (ByteBuf bytes :
        List.of(
            Unpooled.copiedBuffer(line, StandardCharsets.ISO_8859_1),
            Unpooled.copiedBuffer(line, StandardCharsets.UTF_16))) {
      assertThatThrownBy(() -> parser.parseLine(bytes)).hasMessage("the line is not valid UTF-8");
    }
  }

  @Test
  void acceptsLargestBodyWithEveryByteEscaped() {
    String line = "{\"body\":\"" + "\\u0001".repeat(Limits.MAX_BODY_BYTES) + "\"}";

    assertThat(line.length()).isLessThan(InputLineParser.MAX_LINE_BYTES);
    assertThat(parseLine(line).message().getContent().getRecordSize())
        .isEqualTo(MessageRecord.HEADER_SIZE + Limits.MAX_BODY_BYTES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'body':'\\ud800'}",
        "{'body':'','key':'\\udc00'}",
        "{'body':'','properties':{'\\ud800':''}}"
      })
  void refusesALoneSurrogate(String line) {
    assertThatThrownBy(() -> parseLine(line.replace("'", "\""))).hasMessageContaining("surrogate");
  }

  private InputLine parseLine(String line) {
    return parser.parseLine(Unpooled.wrappedBuffer(line.getBytes(UTF_8)));
  }
}
