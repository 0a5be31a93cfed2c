package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.raft.Replica;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.server.verify.StorageVerifier;
import io.pomelo.server.verify.VerificationReport;
import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileTreeCopy;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerifyScenarioTest {
  private static final Path CONTROLLER_DIRECTORY = Disk.DATA_DIRECTORY.resolve("controller");

  @Test
  void damageIsReportedInAControllerReplicaThatIsNewerThanTheBrokersCheckpoint()
      throws IOException {
    Scenario scenario = new Scenario(2);
    scenario.runForMs(5000);
    List<Machine> members = scenario.cluster.getControllerGroup().getMachines();
    Machine joiner =
        scenario.cluster.getMachines().stream()
            .filter(machine -> !members.contains(machine))
            .findFirst()
            .orElseThrow();
    MemoryFileSystem files = new MemoryFileSystem();
    joiner.getDisk().createImage().files().restoreFiles(files, /* isInPlace= */ false);
    new FileTreeCopy(members.getFirst().getDisk().getFileSystem(), CONTROLLER_DIRECTORY)
        .restoreFiles(files, /* isInPlace= */ false);
    files.open(Disk.DATA_DIRECTORY.resolve("controller-created"), OpenMode.WRITE).close();
    Path segment = CONTROLLER_DIRECTORY.resolve("log/00000000000000000000.log");
    files.flipBit(segment, 100);

    VerificationReport report =
        StorageVerifier.verifyDirectory(
            files, Disk.DATA_DIRECTORY, new MemoryFileSystem(), Path.of("/scratch"));

    assertThat(report.warnings()).anyMatch(warning -> warning.contains(segment.toString()));
  }

  /** A crash while recovery rewrites the embedded entry leaves this state. */
  @Test
  void checkpointedEntryThatIsOnlyInTheSyncMarkerIsReplayedAndRecovered() throws IOException {
    LogOptions log =
        new LogOptions(4 << 20, 1 << 20, 4, /* directIo= */ true, /* concurrentMarkers= */ true);
    Scenario scenario =
        new Scenario(
            1,
            new BrokerOptions(64 << 20, 1L << 30),
            new ReplicaOptions(log, /* checkpointIntervalBytes= */ Blocks.SIZE, 8 << 20, 1 << 20));
    Machine follower = scenario.listFollowers().getFirst();
    Replica<?> replica = Scenario.getReplica(follower);
    scenario.runUntil(
        "the follower has applied its whole log",
        () -> replica.getAppliedPosition() == replica.getStatus().endPosition());
    Scenario.blockLinks(follower, scenario.cluster.getMachines());
    scenario.runForMs(1000);
    long endPosition = replica.getStatus().endPosition();
    Runnable restart = Scenario.stopNode(follower);
    MemoryFileSystem files = follower.getDisk().getFileSystem();
    files.flipBit(
        Disk.DATA_DIRECTORY.resolve("broker/log/00000000000000000000.log"),
        endPosition - Blocks.SIZE + LogEntry.HEADER_SIZE);

    VerificationReport report =
        StorageVerifier.verifyDirectory(
            files, Disk.DATA_DIRECTORY, new MemoryFileSystem(), Path.of("/scratch"));
    restart.run();
    scenario.runUntil("the follower has started", () -> follower.findReplicas().isPresent());

    assertThat(report.findings()).isEmpty();
    assertThat(report.warnings()).isEmpty();
    assertThat(report.replicas().getFirst().replayedBytes()).isEqualTo(endPosition);
    // The follower is still isolated, so the entry has come from its own marker.
    assertThat(Scenario.getReplica(follower).getStatus().durablePosition()).isEqualTo(endPosition);
  }
}
