package io.pomelo.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.server.admin.InProcessCluster;
import io.pomelo.server.backup.BackupManifest.Extent;
import io.pomelo.server.backup.BackupManifest.GroupCopy;
import io.pomelo.server.backup.BackupManifest.StateFile;
import io.pomelo.storage.object.MemoryObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer pauses before each of its store requests in turn, until another has taken its lease. */
class PausedBackupTest {
  private static BootstrapPlan plan;

  private MemoryObjectStore store;
  private int remainingRequestCount;

  @BeforeAll
  static void createPlan() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster()) {
      cluster.startCluster(1);
      plan = cluster.fetchView(0).plan();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pausedWriterDamagesNoBackup(boolean isSuccessorComplete) throws IOException {
    for (int pauseIndex = 0; remainingRequestCount <= 0; pauseIndex++) {
      store = new MemoryObjectStore();
      addBackup("earlier");
      remainingRequestCount = pauseIndex + 1;
      store.setFaults(
          () -> {
            if (--remainingRequestCount == 0) {
              runSuccessor(isSuccessorComplete);
            }
            return MemoryObjectStore.Fault.NONE;
          });
      boolean isComplete = tryAddBackup("paused");
      store.setFaults(() -> MemoryObjectStore.Fault.NONE);

      List<String> contents = readBackups();
      assertThat(contents).as("backups after a pause at request %d", pauseIndex).isNotEmpty();
      if (remainingRequestCount > 0) {
        assertThat(isComplete).as("success without a pause").isTrue();
      } else if (isSuccessorComplete && !contents.contains("successor")) {
        // The writer began only after the successor, and pruned its backup.
        assertThat(isComplete).as("success after a pause at request %d", pauseIndex).isTrue();
      }
      if (isComplete) {
        assertThat(contents).containsAnyOf("paused", "successor");
      }
    }
  }

  /** An incomplete successor deletes the paused writer's chunks as leftovers, and then fails. */
  private void runSuccessor(boolean isComplete) {
    store.getObjects().keySet().removeIf(key -> key.startsWith("backups/leases/"));
    try {
      if (isComplete) {
        addBackup("successor");
      } else {
        BackupDirectory directory = new BackupDirectory(store);
        try (Closeable _ = directory.lockForWriting()) {
          directory.deleteLeftovers(plan);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean tryAddBackup(String content) {
    try {
      addBackup(content);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Takes the steps of {@link ClusterBackup#takeBackup}, with one chunk. */
  private void addBackup(String content) throws IOException {
    BackupDirectory directory = new BackupDirectory(store);
    try (Closeable _ = directory.lockForWriting()) {
      directory.deleteLeftovers(plan);
      int number = directory.listNumbers().stream().reduce(0, Math::max) + 1;
      String chunk = directory.writeChunk(Unpooled.copiedBuffer(content, UTF_8));
      StateFile file = new StateFile("state", List.of(new Extent(chunk, 0, content.length())));
      GroupCopy copy = new GroupCopy(0, 0, 0, List.of(file), List.of());
      directory.writeManifest(
          number,
          new BackupManifest(
              0, BackupManifest.encodeBase64(plan), List.of(copy), false, null, null, null, null));
      directory.pruneBackups(1, new BackupOrigin(plan.topology(), RegionPlan.NONE));
    }
  }

  /** Throws if a backup is incomplete. */
  private List<String> readBackups() throws IOException {
    BackupDirectory directory = new BackupDirectory(store);
    List<String> contents = new ArrayList<>();
    for (int number : directory.listNumbers()) {
      for (String chunk : directory.readManifest(number).listChunks()) {
        contents.add(directory.readChunk(chunk).toString(UTF_8));
      }
    }
    return contents;
  }
}
