package io.pomelo.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ConfigurationReferenceTest {
  @Test
  void tableListsEverySettingAndNoOtherKey() throws IOException {
    List<String> documentedKeys =
        Files.readAllLines(Path.of("../docs/operators/configuration.md")).stream()
            .dropWhile(line -> !line.startsWith("| Key |"))
            .takeWhile(line -> line.startsWith("|"))
            .flatMap(
                row ->
                    Pattern.compile("`(.+?)`")
                        .matcher(row.substring(0, row.indexOf('|', 1)))
                        .results())
            .map(match -> match.group(1))
            .toList();

    assertThat(documentedKeys)
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(Setting.values()).map(Setting::getKey).toList());
  }
}
