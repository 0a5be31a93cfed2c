package io.pomelo.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundReadTest {
  private final FileSystem fileSystem = new LocalFileSystem();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readBeyondTheEndReturnsTheExistingBytesAndFails(boolean isDirect) throws IOException {
    byte[] content = new byte[700_001];
    new SplittableRandom(1).nextBytes(content);
    Path file = Files.write(directory.resolve("segment"), content);
    ByteBuffer target =
        isDirect ? ByteBuffer.allocateDirect(1 << 20) : ByteBuffer.allocate(1 << 20);

    try (FileHandle handle = fileSystem.open(file, OpenMode.BACKGROUND_READ)) {
      handle.readFully(target.limit(300_000), 5);
      assertThatThrownBy(() -> handle.readFully(target.limit(1 << 20), 300_005))
          .isInstanceOf(EOFException.class);
    }

    assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(content).position(5));
  }

  @Test
  void cachedReadReturnsTheContentOrDeclines() throws IOException {
    byte[] content = new byte[300_000];
    new SplittableRandom(1).nextBytes(content);
    Path file = Files.write(directory.resolve("segment"), content);
    ByteBuffer target = ByteBuffer.allocateDirect(content.length - 5);

    try (FileHandle handle = fileSystem.open(file, OpenMode.BACKGROUND_READ)) {
      assertThat(handle.tryReadCached(target, 6)).isFalse();
      assumeThat(handle.tryReadCached(target.clear(), 5))
          .as("the file system supports RWF_NOWAIT")
          .isTrue();
    }

    assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(content).position(5));
  }

  @Test
  void missingFileIsReportedAsSuch() {
    assertThatThrownBy(
            () -> fileSystem.open(directory.resolve("missing"), OpenMode.BACKGROUND_READ))
        .isInstanceOf(NoSuchFileException.class);
  }
}
