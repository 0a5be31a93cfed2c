package io.pomelo.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** Loads built-in workloads and workload files. All errors are {@link WorkloadException}s. */
public final class WorkloadFiles {
  static final List<String> BUILT_IN_NAMES =
      List.of(
          "flash-sale",
          "order-pipeline",
          "plain",
          "check-back-storm",
          "timer-burst",
          "growth",
          "demo");

  private WorkloadFiles() {}

  /** Loads the built-in workload of this name, or else the file at this path. */
  public static Workload loadWorkload(String nameOrPath) {
    if (BUILT_IN_NAMES.contains(nameOrPath)) {
      return WorkloadParser.parseWorkload(nameOrPath, readResource(nameOrPath));
    }
    try (InputStream input = Files.newInputStream(Path.of(nameOrPath))) {
      return WorkloadParser.parseWorkload(
          nameOrPath, input.readNBytes(YamlMapping.MAX_FILE_BYTES + 1));
    } catch (NoSuchFileException e) {
      throw new WorkloadException(
          "workload '"
              + nameOrPath
              + "' is neither a file nor one of "
              + String.join(", ", BUILT_IN_NAMES),
          e);
    } catch (IOException e) {
      throw new WorkloadException("cannot read workload file " + nameOrPath + ": " + e, e);
    }
  }

  /** Parses the text of a workload file; {@code name} appears in errors and in the report. */
  public static Workload parseWorkload(String name, String yaml) {
    return WorkloadParser.parseWorkload(name, yaml.getBytes(UTF_8));
  }

  static byte[] readResource(String name) {
    try (InputStream input = WorkloadFiles.class.getResourceAsStream(name + ".yaml")) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
