package io.pomelo.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FullDiskReleaseTest {
  @Test
  void replacedNodeErasesItsReplicaOnAFullDisk() throws IOException {
    MemoryFileSystem fileSystem = new MemoryFileSystem();
    SplittableRandom random = new SplittableRandom(1);
    NodeConfig config =
        NodeConfig.parse(
            new Settings()
                .set(Setting.NODE_ID, 0)
                .set(Setting.GROUP_ID, 0)
                .set(Setting.DATA_DIRECTORY, "/data")
                .set(Setting.MEMORY_BUDGET, "256MiB")
                .set(Setting.DISK_BUDGET, "256MiB"));
    Path replica = config.dataDirectory().resolve(ReplicaFactory.BROKER_NAME);
    try (NodeDirectory directory = NodeDirectory.open(config, fileSystem, random)) {
      fileSystem.createDirectories(replica);
      new ChecksummedFile(fileSystem, replica.resolve("state"), new FileFormat("TEST", 1))
          .write(target -> target.writeZero(1 << 16));
      fileSystem.setCapacityBytes(fileSystem.getUsedBytes());

      directory.markReleased(new UUID(1, 2), 7);
    }

    NodeDirectory.open(config, fileSystem, random).close();
    assertThat(fileSystem.exists(replica)).isFalse();
  }
}
