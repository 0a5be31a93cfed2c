package io.pomelo.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.FileIdentity;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  @TempDir Path root;

  private final LocalFileSystem fileSystem = new LocalFileSystem();
  private final RandomGenerator random = new SplittableRandom(1);
  private Path path;

  @BeforeEach
  void choosePath() {
    path = root.resolve("nodes/0");
  }

  @Test
  void keepsItsIdUntilItIsWiped() throws IOException {
    UUID directoryId = readDirectoryId();
    assertThat(readDirectoryId()).isEqualTo(directoryId);

    fileSystem.deleteRecursively(path);

    assertThat(readDirectoryId()).isNotEqualTo(directoryId);
  }

  @Test
  void refusesASecondNodeUntilTheFirstCloses() throws IOException {
    DataDirectory first = openDirectory();
    assertThatThrownBy(this::openDirectory)
        .hasMessage("data directory " + path + " is locked by another running node");

    first.close();

    assertThat(readDirectoryId()).isEqualTo(first.getDirectoryId());
  }

  @Test
  void refusesAnotherNodeOrCluster() throws IOException {
    try (DataDirectory directory = openDirectory()) {
      assertThat(directory.getAssignment()).isNull();
      directory.assignNode(CLUSTER_ID, 3);
    }

    try (DataDirectory directory = openDirectory()) {
      assertThat(directory.getAssignment()).isEqualTo(new NodeAssignment(CLUSTER_ID, 3));
      directory.assignNode(CLUSTER_ID, 3);
      assertThatThrownBy(() -> directory.assignNode(CLUSTER_ID, 4))
          .hasMessageContainingAll("belongs to node 3", "not to node 4");
      assertThatThrownBy(() -> directory.assignNode(new UUID(5, 6), 3))
          .hasMessageContaining(CLUSTER_ID.toString());
    }
  }

  @Test
  void refusesDataWithoutAnIdentityAndReleasesTheLock() throws IOException {
    Files.createDirectories(path.resolve("lost+found"));
    Files.createDirectories(path.resolve("broker"));
    assertThatThrownBy(this::openDirectory).hasMessageContainingAll("no identity file", "'broker'");

    Files.delete(path.resolve("broker"));

    assertThat(readDirectoryId()).isNotNull();
  }

  @Test
  void repairsEitherCopyOfItsIdentityFromTheOther() throws IOException {
    UUID directoryId = readDirectoryId();
    for (String name : List.of("identity.0", "identity.1", "identity.0")) {
      Files.writeString(path.resolve(name), "damaged");

      assertThat(readDirectoryId()).isEqualTo(directoryId);
    }
  }

  @Test
  void refusesADamagedIdentity() throws IOException {
    openDirectory().close();
    Files.writeString(path.resolve("identity.0"), "damaged");
    Files.writeString(path.resolve("identity.1"), "damaged");

    assertThatThrownBy(this::openDirectory)
        .hasCauseInstanceOf(CorruptionException.class)
        .hasMessageContaining("move its data directory away")
        .hasMessageContaining("identity");
  }

  @Test
  void namesAFileThatIsNotADirectory() throws IOException {
    Files.createFile(path.getParent());

    assertThatThrownBy(this::openDirectory)
        .hasMessageContaining(path.getParent() + " is not a directory");
  }

  @Test
  void distinguishesACopiedFileFromARenamedOne() throws IOException {
    Path original = Files.createFile(root.resolve("original"));
    FileIdentity identity = fileSystem.getFileIdentity(original);

    Path copy = Files.copy(original, root.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
    Path renamed = Files.move(original, root.resolve("renamed"));

    assertThat(fileSystem.getFileIdentity(copy)).isNotEqualTo(identity);
    assertThat(fileSystem.getFileIdentity(renamed)).isEqualTo(identity);
  }

  private DataDirectory openDirectory() throws IOException {
    return DataDirectory.open(path, fileSystem, random);
  }

  private UUID readDirectoryId() throws IOException {
    try (DataDirectory directory = openDirectory()) {
      return directory.getDirectoryId();
    }
  }
}
