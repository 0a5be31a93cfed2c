package io.pomelo.cli.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 1 << 20})
  void skipsBlankLinesAndByteOrderMarksAtAnyReadSize(int maxReadBytes) throws IOException {
    LineReader reader =
        new LineReader(
            openInput("\uFEFF\r\nfirst\r\n \t\n\n\uFEFFsecond\nlast", maxReadBytes), 100);

    List<String> lines = new ArrayList<>();
    while (reader.readNextLine()) {
      lines.add(reader.getLineNumber() + ":" + reader.getLine().toString(UTF_8));
    }

    assertThat(lines).containsExactly("2:first\r", "5:second", "6:last");
  }

  @Test
  void continuesAfterOversizedLine() throws IOException {
    LineReader reader =
        new LineReader(openInput("x".repeat(1_000_000) + "\n0123456789\n", 1 << 20), 10);

    assertThat(reader.readNextLine()).isTrue();
    assertThatThrownBy(reader::getLine)
        .hasMessage("line size is 1000000 bytes, above the limit of 10 bytes");
    assertThat(reader.readNextLine()).isTrue();
    assertThat(reader.getLine().toString(UTF_8)).isEqualTo("0123456789");
    assertThat(reader.getLine().capacity()).isLessThan(1000);
    assertThat(reader.readNextLine()).isFalse();
  }

  private static InputStream openInput(String text, int maxReadBytes) {
    return new ByteArrayInputStream(text.getBytes(UTF_8)) {
      @Override
      public synchronized int read(byte[] target, int offset, int length) {
        return super.read(target, offset, Math.min(length, maxReadBytes));
      }
    };
  }
}
