package io.pomelo.cli.cluster;

import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.server.admin.CredentialReplay;
import io.pomelo.server.admin.RegionRejoin;
import io.pomelo.server.admin.StandbyAdmin;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rejoin",
    description = {
      "After a failover, deliver what the old primary acknowledged and did not ship, and make it the standby.",
      "Lists the keys whose order that affects, and the decisions in which the regions differ."
    })
final class StandbyRejoinCommand implements Callable<Integer> {
  @Option(
      names = "--abandon-groups",
      paramLabel = "GROUP_ID",
      split = ",",
      description =
          "Give up what these groups of the old primary have not shipped, because their disks are lost.")
  private Set<Integer> abandonedGroupIds = new HashSet<>();

  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final AdoptionOptions adoption = new AdoptionOptions();
  @Mixin private final OutputOption output = new OutputOption();
  @Mixin private final ForceOption force = new ForceOption();

  @Override
  public Integer call() throws IOException {
    StandbyAdmin standby = cluster.createStandbyAdmin();
    // --server may name only fenced nodes, which refuse clients.
    List<String> primaryServers =
        standby.fetchView().plan().getPrimary().nodes().stream()
            .map(NodeDescriptor::clientAddress)
            .toList();
    try (PomeloClient client = cluster.openClient(primaryServers);
        RegionRejoin rejoin = RegionRejoin.prepareRejoin(standby, client, abandonedGroupIds)) {
      if (adoption.isDryRun()) {
        output.printRows("transactions", rejoin.listTransactions());
        return ExitCode.OK;
      }
      adoption.checkDecisions(rejoin.listTransactions());
      force.requireConfirmation(
          "The unshipped messages will follow the newer ones of their keys, and each run sends them again. Continue?");
      CredentialReplay.replayChanges(
          standby.fetchView(), client.newAdminClient().getCredentials(), output.getErr()::println);
      output.printObject(adoption.runAdoption(rejoin::deliverUnshippedData));
      rejoin.endFence();
    }
    output
        .getErr()
        .println("The old primary now copies the groups; see 'pomelo cluster standby status'.");
    return ExitCode.OK;
  }
}
