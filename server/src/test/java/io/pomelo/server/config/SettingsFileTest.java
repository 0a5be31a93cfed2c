package io.pomelo.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsFileTest {
  @Test
  void concurrentWritersEachReplaceTheWholeFile(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("node.yaml");

    ConcurrentTasks.runForEach(
        IntStream.range(0, 6).boxed().toList(),
        nodeId -> {
          for (int count = 0; count < 10; count++) {
            new Settings().set(Setting.NODE_ID, nodeId).writeFile(file);
            assertThat(file).content().contains("node-id");
          }
        });

    assertThat(directory.toFile().list()).containsExactly("node.yaml");
  }
}
