package io.pomelo.cli.cluster;

import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.UpgradeFinalization;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "finalize-upgrade",
    description = {
      "Raise the format version once all nodes run this release, which enables its new features.",
      "Afterward, the cluster cannot be rolled back. Repeating the command is safe."
    })
final class ClusterFinalizeUpgradeCommand implements Callable<Integer> {
  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final OutputOption output = new OutputOption();
  @Mixin private final ForceOption force = new ForceOption();

  @Option(
      names = "--wait-timeout",
      paramLabel = "DURATION",
      description = "The time for the controller, and again for the groups (default: 1m).")
  private Duration timeout = Duration.ofMinutes(1);

  @Override
  public Integer call() throws IOException {
    UpgradeFinalization finalization =
        UpgradeFinalization.prepareFinalization(
            ClusterView.fetchView(cluster.createConnector(), cluster.listAddresses()));
    List<Integer> silentSpareIds = finalization.listSilentSpareIds();
    if (!silentSpareIds.isEmpty()) {
      output
          .getErr()
          .println(
              "warning: spares %s do not answer; they replace no node unless they return with this release"
                  .formatted(silentSpareIds));
    }
    if (!finalization.isFinished()) {
      force.requireConfirmation(
          "Raise the format version to "
              + FormatVersion.CURRENT
              + "? Earlier releases can then no longer run this cluster.");
    }
    finalization.raiseControllerVersion(timeout);
    finalization.awaitGroups(timeout);
    output.printObject(Map.of("format_version", FormatVersion.CURRENT));
    return ExitCode.OK;
  }
}
