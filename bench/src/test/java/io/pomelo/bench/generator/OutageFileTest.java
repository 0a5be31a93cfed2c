package io.pomelo.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.OutageInterval;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutageFileTest {
  @TempDir Path directory;

  @Test
  void acceptsCommentsBlankLinesCrlfAndByteOrderMark() throws IOException {
    OutageFile content =
        readText(
            "\uFEFF1800000000000 1800000009000 # power loss\r\n\r\n# note\r\n 1800000010000\t1800000010000");

    assertThat(content.errors()).isEmpty();
    assertThat(content.intervals())
        .containsExactly(
            new OutageInterval(null, 1800000000000L, 1800000009000L),
            new OutageInterval(null, 1800000010000L, 1800000010000L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1800000000 1800000009",
        "1800000000000",
        "1800000000000 18000",
        "1800000000001 1800000000000",
        "start end"
      })
  void reportsInvalidLineAndKeepsTheOthers(String line) throws IOException {
    OutageFile content = readText("1800000000000 1800000009000\n" + line);

    assertThat(content.intervals()).hasSize(1);
    assertThat(content.errors()).singleElement().asString().contains("line 2", "START_MS END_MS");
  }

  @Test
  void reportsOversizedAndMissingFiles() throws IOException {
    assertThat(readText("#".repeat(2 << 20)).errors()).singleElement().asString().contains("1MiB");
    assertThat(OutageFile.readFile(directory.resolve("missing")).errors())
        .singleElement()
        .asString()
        .contains("cannot read");
  }

  private OutageFile readText(String text) throws IOException {
    return OutageFile.readFile(Files.writeString(directory.resolve("outages"), text));
  }
}
