package io.pomelo.server.config;

import io.pomelo.protocol.node.DataVolume;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Inspects the file systems of directories, which need not exist yet. */
public final class Volumes {
  private Volumes() {}

  /** Returns nothing where the operating system has no device ids. */
  public static Optional<DataVolume> inspectDataVolume(NodeConfig config) {
    Path witnessDirectory = config.witnessDirectory();
    try {
      long deviceId = readDeviceId(config.dataDirectory());
      return Optional.of(
          new DataVolume(
              deviceId,
              findExistingAncestor(config.dataDirectory()).getTotalSpace(),
              config.budgets().diskBytes(),
              witnessDirectory != null && readDeviceId(witnessDirectory) != deviceId));
    } catch (IOException | UnsupportedOperationException _) {
      return Optional.empty();
    }
  }

  private static long readDeviceId(Path directory) throws IOException {
    return (Long) Files.getAttribute(findExistingAncestor(directory).toPath(), "unix:dev");
  }

  static File findExistingAncestor(Path path) {
    File ancestor = path.toAbsolutePath().toFile();
    while (!ancestor.exists() && ancestor.getParentFile() != null) {
      ancestor = ancestor.getParentFile();
    }
    return ancestor;
  }
}
