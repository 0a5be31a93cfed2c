package io.pomelo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.storage.directory.DataDirectory;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiscardReplicaTest {
  private final FileSystem fileSystem = new LocalFileSystem();

  @TempDir private Path path;

  @BeforeEach
  void createReplica() throws IOException {
    openDirectory().close();
    Files.createDirectories(path.resolve("broker/log"));
  }

  @Test
  void keepsEachDiscardedReplicaAndLeavesOnlyAVote() throws IOException {
    assertThat(discardReplica("broker")).isEqualTo(path.resolve("broker.discarded-1"));
    assertThat(discardReplica("broker")).isEqualTo(path.resolve("broker.discarded-2"));

    assertThat(path.resolve("broker.discarded-1/log")).isDirectory();
    assertThat(fileSystem.listNames(path.resolve("broker")))
        .isNotEmpty()
        .allMatch(name -> name.startsWith("vote"));
  }

  @Test
  void completesAnInterruptedCall() throws IOException {
    Path discarded = discardReplica("broker");
    Files.move(path.resolve("broker"), path.resolve("broker.new"));

    assertThat(discardReplica("broker")).isEqualTo(discarded);
    assertThat(path.resolve("broker")).isNotEmptyDirectory();
  }

  @Test
  void refusesRunningNodeAndMissingReplica() throws IOException {
    assertThatThrownBy(() -> discardReplica("controller"))
        .hasMessageContaining("has no controller replica");
    try (DataDirectory _ = openDirectory()) {
      assertThatThrownBy(() -> discardReplica("broker")).hasMessageContaining("is locked");
    }
    assertThat(path.resolve("broker/log")).isDirectory();
  }

  private DataDirectory openDirectory() throws IOException {
    return DataDirectory.open(path, fileSystem, new SplittableRandom(1));
  }

  private Path discardReplica(String name) throws IOException {
    return NodeDirectory.discardReplica(path, name, fileSystem);
  }
}
