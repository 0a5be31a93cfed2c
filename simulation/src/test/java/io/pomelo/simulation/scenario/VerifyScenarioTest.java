package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.server.verify.StorageVerifier;
import io.pomelo.server.verify.VerificationReport;
import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.storage.file.FileTreeCopy;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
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
}
