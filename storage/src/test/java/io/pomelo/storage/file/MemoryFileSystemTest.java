package io.pomelo.storage.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The crash tests prove something only if the simulated disk really loses unsynced data. */
class MemoryFileSystemTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final Path FILE = DIRECTORY.resolve("file");

  private final MemoryFileSystem fileSystem = new MemoryFileSystem();

  @BeforeEach
  void createDirectory() {
    fileSystem.createDirectories(DIRECTORY);
  }

  @Test
  void losesASyncedFileWhoseDirectoryWasNotSynced() throws IOException {
    fillFile('a').sync();

    fileSystem.simulateProcessKill();
    assertThat(fileSystem.exists(FILE)).isTrue();
    fileSystem.simulatePowerLoss();
    assertThat(fileSystem.exists(FILE)).isFalse();
  }

  @Test
  void keepsAnySubsetOfUnsyncedSectors() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    Set<String> outcomes = new TreeSet<>();
    for (int i = 0; i < 200; i++) {
      fillFile('a').sync();
      fileSystem.syncDirectory(DIRECTORY);
      fillFile('b').close();

      fileSystem.simulatePowerLoss(random);

      outcomes.add(readContent().substring(511, 513));
    }
    assertThat(outcomes).containsExactly("aa", "ab", "ba", "bb");
  }

  @Test
  void laterSyncDoesNotWriteWhatAFailedSyncDropped() throws IOException {
    fillFile('a').sync();
    fileSystem.syncDirectory(DIRECTORY);
    FileHandle handle = fillFile('b');
    fileSystem.setFaultInjector(
        (_, _) -> {
          throw new IOException("Input/output error");
        });
    assertThatThrownBy(handle::sync).isInstanceOf(IOException.class);
    fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);
    handle.sync();

    assertThat(readContent()).startsWith("b");
    fileSystem.simulatePowerLoss();
    assertThat(readContent()).startsWith("a");
  }

  private String readContent() throws IOException {
    ByteBuffer content = ByteBuffer.allocate(1_024);
    fileSystem.open(FILE, OpenMode.READ).readFully(content, 0);
    return new String(content.array(), UTF_8);
  }

  private FileHandle fillFile(char value) throws IOException {
    FileHandle handle = fileSystem.open(FILE, OpenMode.WRITE);
    handle.writeFully(UTF_8.encode(String.valueOf(value).repeat(1_024)), 0);
    return handle;
  }
}
