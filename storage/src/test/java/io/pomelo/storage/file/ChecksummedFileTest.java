package io.pomelo.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksummedFileTest {
  @TempDir Path directory;

  @Test
  void returnsTheLastWrittenPayload() throws IOException {
    ChecksummedFile file = createFile("TEST", 1);
    assertThat(file.read()).isNull();

    file.write(target -> target.writeLong(1));
    file.write(target -> target.writeInt(2));

    assertThat(file.read()).isEqualTo(Unpooled.copyInt(2));
  }

  @Test
  void distinguishesAnUnknownVersionFromCorruption() throws IOException {
    createFile("TEST", 2).write(target -> target.writeInt(1));

    assertThatThrownBy(createFile("TEST", 1)::read)
        .isNotInstanceOf(CorruptionException.class)
        .hasMessageContaining("has format version 2, but this build reads version 1");
    assertThatThrownBy(createFile("ELSE", 2)::read).isInstanceOf(CorruptionException.class);
  }

  private ChecksummedFile createFile(String magic, int version) {
    return new ChecksummedFile(
        new LocalFileSystem(), directory.resolve("value"), new FileFormat(magic, version));
  }
}
