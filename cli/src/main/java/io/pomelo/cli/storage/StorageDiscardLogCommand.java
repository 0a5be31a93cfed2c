package io.pomelo.cli.storage;

import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.NodeDirectory;
import io.pomelo.server.ReplicaFactory;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "discard-log",
    description =
        "Set aside a log that has diverged from its group's; the node then copies theirs.")
final class StorageDiscardLogCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DATA_DIRECTORY", description = "The data directory of a stopped node.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--controller",
      description = "Discard the controller's log instead of the broker group's.")
  private boolean isController;

  @Mixin private final ForceOption force = new ForceOption();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    String replicaName = isController ? ReplicaFactory.CONTROLLER_NAME : ReplicaFactory.BROKER_NAME;
    force.requireConfirmation(
        "Discard the "
            + replicaName
            + " log in "
            + dataDirectory
            + "? What no other node has stored is lost.");
    Path discarded =
        NodeDirectory.discardReplica(
            Objects.requireNonNull(dataDirectory), replicaName, new LocalFileSystem());
    output.printObject(Map.of("discarded_directory", discarded.toString()));
    return ExitCode.OK;
  }
}
