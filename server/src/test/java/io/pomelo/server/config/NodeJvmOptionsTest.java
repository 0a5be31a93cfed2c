package io.pomelo.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeJvmOptionsTest {
  private static final long MEMORY_BYTES = 256L << 20;
  private static final Budgets BUDGETS = new Budgets(MEMORY_BYTES, 1L << 30, 1);

  @TempDir private Path dataDirectory;

  @Test
  void heapMayExceedTheBudgetOnlyForAnOversizedCheckpoint() throws IOException {
    assertThat(NodeJvmOptions.listOptions(BUDGETS, dataDirectory)).contains("-Xmx" + MEMORY_BYTES);
    Path checkpoint =
        Files.createDirectories(dataDirectory.resolve("broker/state-0"))
            .resolve("checkpoint-00000000000000000079");

    Files.write(checkpoint, new byte[16 << 20]);
    assertThat(NodeJvmOptions.listOptions(BUDGETS, dataDirectory)).contains("-Xmx" + MEMORY_BYTES);

    Files.write(checkpoint, new byte[17 << 20]);
    assertThat(NodeJvmOptions.listOptions(BUDGETS, dataDirectory))
        .contains("-Xmx" + 2 * MEMORY_BYTES);
  }
}
