package io.pomelo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No command replaces an authority whose key is kept elsewhere. */
class ClusterAuthorityTest {
  @TempDir Path directory;

  private Path cluster;
  private List<String> originalFiles;

  @BeforeEach
  void initializeClusterAndMoveItsKey() throws IOException {
    cluster = directory.resolve("shop");
    initializeRegion(cluster, "east").parseJson();
    originalFiles = readAuthorityFiles();
    Files.move(cluster.resolve("authority/ca.key"), directory.resolve("offline.key"));
  }

  @Test
  void initializationOfAStandbyIsRefusedUntilTheKeyIsBack() throws IOException {
    Path standby = cluster.resolve("standby");

    CommandResult result = initializeRegion(standby, "west");

    assertAuthorityUnchanged();
    result.assertError(1, "has no key");
    assertThat(standby).doesNotExist();
    Files.move(directory.resolve("offline.key"), cluster.resolve("authority/ca.key"));
    initializeRegion(standby, "west").parseJson();
    assertAuthorityUnchanged();
  }

  @Test
  void securingIsRefusedAfterTheNodesKeysHaveMovedToTheirHosts() throws IOException {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      Files.move(
          cluster.resolve("node-" + nodeId + "/security"), directory.resolve("host-" + nodeId));
    }

    CommandResult result = CommandResult.runClusterCommand(cluster, "secure");

    assertAuthorityUnchanged();
    result.assertError(1, "has no key");
  }

  private void assertAuthorityUnchanged() throws IOException {
    assertThat(readAuthorityFiles()).as("the authority's files").isEqualTo(originalFiles);
  }

  private List<String> readAuthorityFiles() throws IOException {
    return List.of(
        Files.readString(cluster.resolve("authority/ca.crt")),
        Files.readString(cluster.resolve("admin.credentials")));
  }

  /** The command only writes files, and contacts no host. */
  private CommandResult initializeRegion(Path regionDirectory, String name) throws IOException {
    Path hostsFile =
        Files.write(
            directory.resolve(name + ".txt"),
            List.of(name + "-a.invalid", name + "-b.invalid", name + "-c.invalid"));
    return CommandResult.runClusterCommand(regionDirectory, "init", "--hosts", hostsFile);
  }
}
