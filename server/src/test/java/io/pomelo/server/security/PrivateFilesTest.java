package io.pomelo.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  private static final Path SETPRIV = Path.of("/usr/bin/setpriv");

  /** Runs in a process of its own, because the umask applies to the whole process. */
  static final class NodeStart {
    static void main(String[] arguments) throws IOException {
      PrivateFiles.restrictDataDirectory(Path.of(arguments[0]));
      Files.createDirectory(Path.of(arguments[0], "controller"));
    }
  }

  @Test
  void restrictsTheEntriesOfAVolumeThatAnotherUserOwns(@TempDir Path volume) throws Exception {
    assumeTrue(
        System.getProperty("user.name").equals("root") && Files.isExecutable(SETPRIV),
        "changing the owner of the volume needs root");
    Path existingEntry = Files.createDirectory(volume.resolve("broker"));
    Files.setPosixFilePermissions(existingEntry, PosixFilePermissions.fromString("rwxrwxr-x"));
    Files.setPosixFilePermissions(volume, PosixFilePermissions.fromString("rwxrwxr-x"));
    Files.setAttribute(volume, "unix:uid", 65534);

    // Without capabilities, root has only the access of the volume's group.
    Process process =
        new ProcessBuilder(
                SETPRIV.toString(),
                "--bounding-set=-all",
                "--inh-caps=-all",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                NodeStart.class.getName(),
                volume.toString())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().readAllAsString();

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(readMode(volume)).isEqualTo("rwxrwxr-x");
    assertThat(readMode(existingEntry)).isEqualTo("rwx------");
    assertThat(readMode(volume.resolve("controller"))).isEqualTo("rwx------");
  }

  private static String readMode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
