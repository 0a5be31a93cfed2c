package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runCommand;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterConfigCommandTest {
  @TempDir Path emptyDirectory;

  @Test
  void logLevelOfAnUnknownPackageIsRefused() {
    runCommand(
            "cluster", "config", "set", "--directory", emptyDirectory, "log-level=info,rafd=debug")
        .assertError(2, "log-level: package 'io.pomelo.rafd' does not exist");
    runCommand(
            "cluster",
            "config",
            "set",
            "--directory",
            emptyDirectory,
            "log-level=raft=warn,server.transport=debug")
        .assertError(1, "holds no cluster");
  }
}
