package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullVolumeStartTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(180)
  void nodeStartsIfOverwritesNeedSpace(boolean isReleasedSpaceTaken) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster()) {
      cluster.startCluster(1);
      MemoryFileSystem fileSystem = cluster.getNode(2).fileSystem;
      Path reserve = InProcessNode.DATA_DIRECTORY.resolve("broker/log/reserve");
      InProcessCluster.awaitAssertion(
          () -> {
            try (FileHandle handle = fileSystem.open(reserve, OpenMode.READ)) {
              assertThat(handle.getSize()).isGreaterThanOrEqualTo(1 << 20);
            }
          });
      cluster.stopNode(2);
      long usedBytes = fileSystem.getUsedBytes();
      fileSystem.setFaultInjector(
          (operation, path) -> {
            if (operation == MemoryFileSystem.Operation.WRITE
                && (isReleasedSpaceTaken || fileSystem.getUsedBytes() >= usedBytes)) {
              throw new DiskFullException(path, null);
            }
          });

      cluster.startNode(2);

      fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);
      cluster.awaitHealth();
    }
  }
}
