package io.pomelo.cli.cluster;

import io.pomelo.server.admin.GroupAdoption;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that deliver the data of a group outside the cluster, as a mixin. */
final class AdoptionOptions {
  /** Sends the data. */
  @FunctionalInterface
  interface Adoption<T> {
    T adoptData(
        Set<String> committedIds, Set<String> rolledBackIds, GroupAdoption.HandleListener listener)
        throws IOException;
  }

  @Option(names = "--dry-run", description = "List the open transactions, and send nothing.")
  private boolean isDryRun;

  @Option(
      names = "--commit",
      paramLabel = "TRANSACTION_ID",
      split = ",",
      description = "The open transactions that the application has committed.")
  private Set<String> committedIds = new HashSet<>();

  @Option(
      names = "--rollback",
      paramLabel = "TRANSACTION_ID",
      split = ",",
      description = "All other open transactions.")
  private Set<String> rolledBackIds = new HashSet<>();

  @Option(
      names = "--timer-handles",
      paramLabel = "FILE",
      description =
          "Gets a line with each timer's old and new handle. A repeated run skips those timers. Default: ${DEFAULT-VALUE}.")
  private Path handleFile = Path.of("adopted-timers.tsv");

  boolean isDryRun() {
    return isDryRun;
  }

  void checkDecisions(List<GroupAdoption.UndecidedTransaction> transactions) {
    GroupAdoption.checkDecisions(transactions, committedIds, rolledBackIds);
  }

  /** Appends to the handle file, because the timers of an interrupted run exist too. */
  <T> T runAdoption(Adoption<T> adoption) throws IOException {
    Map<String, String> earlierHandles = new HashMap<>();
    if (Files.isRegularFile(handleFile)) {
      for (String line : Files.readAllLines(handleFile)) {
        String[] columns = line.split("\t", 2);
        earlierHandles.put(columns[0], columns[columns.length - 1]);
        earlierHandles.putIfAbsent(columns[columns.length - 1], columns[0]);
      }
    }
    try (Writer handles =
        Files.newBufferedWriter(handleFile, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      return adoption.adoptData(
          committedIds,
          rolledBackIds,
          new GroupAdoption.HandleListener() {
            @Override
            public void onHandleReplaced(String oldHandle, String newHandle) throws IOException {
              handles.write(oldHandle + "\t" + newHandle + "\n");
              handles.flush();
            }

            @Override
            public @Nullable String findOtherHandle(String handle) {
              return earlierHandles.get(handle);
            }
          });
    }
  }
}
