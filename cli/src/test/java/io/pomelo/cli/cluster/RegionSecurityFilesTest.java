package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runClusterCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import io.pomelo.server.layout.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that write security files treat two regions as one cluster. No node runs. */
class RegionSecurityFilesTest {
  @TempDir Path directory;

  private Path first;
  private Path second;

  @BeforeEach
  void initializeFirstRegion() throws IOException {
    first = directory.resolve("shop");
    second = first.resolve("standby");
    runClusterCommand(first, "init", "--hosts", writeHosts("east", 4), "--spares=1").parseJson();
  }

  @Test
  void rotationWithTheFirstDirectoryChangesAndListsAllNodes() throws IOException {
    assertRotationsCoverAllNodes(first);
  }

  @Test
  void rotationWithTheSecondDirectoryChangesAndListsAllNodes() throws IOException {
    assertRotationsCoverAllNodes(second);
  }

  @Test
  void changeOfOnlyAStandbyNodeIsListed() throws IOException {
    initializeSecondRegion().parseJson();
    Path securityDirectory = second.resolve("node-1/security");
    Files.delete(securityDirectory.resolve("node.pem"));

    assertThat(secureNodes(first)).as("the listed directories").containsExactly(securityDirectory);
  }

  @Test
  void rotationNamesTheRemovedNodesThatKeepTheAdminSecret() throws IOException {
    new ClusterDirectory(first).markRemoved(3);

    CommandResult result = runClusterCommand(first, "secure", "--rotate-admin", "--force");

    assertThat(result.parseJson().get("changed_nodes")).hasSize(3);
    assertThat(result.errorOutput()).as("the removed nodes").contains("east-3.invalid:7400");
  }

  @Test
  void spareIsRefusedUntilTheAuthorityKeyIsBack() throws IOException {
    assertSpareNeedsFile(first.resolve("authority/ca.key"), "has no key");
  }

  @Test
  void spareIsRefusedUntilTheAdminFileIsBack() throws IOException {
    assertSpareNeedsFile(first.resolve("admin.credentials"), "admin.credentials is missing");
  }

  @Test
  void standbyGetsNoAdminSecretOfItsOwn() throws IOException {
    Files.delete(first.resolve("admin.credentials"));

    initializeSecondRegion().assertError(1, "admin.credentials is missing");

    assertThat(second).doesNotExist();
  }

  @Test
  void initializationOfTheStandbyChangesNoFileOfTheFirstRegion() throws IOException {
    Path keyFile = first.resolve("node-1/security/node.pem");
    Files.delete(keyFile);

    initializeSecondRegion().parseJson();

    assertThat(keyFile).doesNotExist();
  }

  private void assertSpareNeedsFile(Path file, String expectedError) throws IOException {
    Path offlineFile = Files.move(file, directory.resolve("offline"));
    Path hostsFile = writeHosts("spare", 1);

    runClusterCommand(first, "add-spare", "--hosts", hostsFile).assertError(1, expectedError);

    assertThat(first.resolve("node-4")).doesNotExist();
    Files.move(offlineFile, file);
    runClusterCommand(first, "add-spare", "--hosts", hostsFile).parseJson();
    assertThat(first.resolve("node-4/security/node.pem")).exists();
  }

  private void assertRotationsCoverAllNodes(Path region) throws IOException {
    initializeSecondRegion().parseJson();
    for (String option :
        List.of(
            "--rotate-admin",
            "--rotate-authority=add",
            "--rotate-authority=switch",
            "--rotate-authority=retire")) {
      Map<Path, String> previous = readSecurityDirectories();

      List<Path> listed = secureNodes(region, option, "--force");

      assertThat(readSecurityDirectories().entrySet())
          .as("the changed directories after " + option)
          .hasSize(7)
          .doesNotContainAnyElementsOf(previous.entrySet());
      assertThat(listed)
          .as("the listed directories after " + option)
          .containsExactlyInAnyOrderElementsOf(previous.keySet());
    }
    assertThat(secureNodes(first)).isEmpty();
    assertThat(secureNodes(second)).isEmpty();
  }

  /** Returns the concatenated files of each node's security directory. */
  private Map<Path, String> readSecurityDirectories() throws IOException {
    Map<Path, String> contents = new HashMap<>();
    try (Stream<Path> files = Files.walk(first)) {
      for (Path file :
          files.filter(path -> path.getParent().endsWith("security")).sorted().toList()) {
        contents.merge(file.getParent(), Files.readString(file), String::concat);
      }
    }
    return contents;
  }

  private static List<Path> secureNodes(Path region, Object... options) {
    return runClusterCommand(region, "secure", options)
        .parseJson()
        .findValuesAsString("security_directory")
        .stream()
        .map(Path::of)
        .toList();
  }

  private CommandResult initializeSecondRegion() throws IOException {
    return runClusterCommand(second, "init", "--hosts", writeHosts("west", 3));
  }

  private Path writeHosts(String prefix, int hostCount) throws IOException {
    return Files.write(
        directory.resolve(prefix + ".txt"),
        Stream.iterate(0, index -> index + 1)
            .limit(hostCount)
            .map(index -> prefix + "-" + index + ".invalid")
            .toList());
  }
}
