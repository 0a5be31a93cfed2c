package io.pomelo.cli.cluster;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.Converters;
import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.LostMoveCheck;
import io.pomelo.server.admin.SurvivorPromotion;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.layout.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "promote-survivor",
    description = {
      "Continue a group, or the controller, whose majority is lost for good, from its newest remaining log.",
      "It states what may be lost, and asks for confirmation. Two nodes of the group must run; one may be empty."
    })
final class ClusterPromoteSurvivorCommand implements Callable<Integer> {
  /** {@code groupId} is null for the controller. */
  record PromotionRow(@Nullable Integer groupId, int nodeId, String lastEntryAt) {}

  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final OutputOption output = new OutputOption();
  @Mixin private final ForceOption force = new ForceOption();

  @Option(
      names = "--group",
      paramLabel = "ID",
      split = Converters.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description =
          "The broker groups (default: all without a leader, and the controller if it has none).")
  private List<Integer> groupIds = new ArrayList<>();

  @Option(names = "--controller", description = "Promote the controller's survivor.")
  private boolean includesController;

  @Option(
      names = "--expect-groups",
      paramLabel = "ID",
      split = Converters.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description =
          "All broker groups of the cluster. A promoted controller gives up any other, so it needs this or --directory.")
  private List<Integer> expectedGroupIds = new ArrayList<>();

  @Option(
      names = "--with",
      paramLabel = "HOST:PORT",
      split = Converters.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "The client addresses of empty nodes that replace lost ones on other hosts.")
  private List<String> newAddresses = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the second copy of the data (default: 12h).")
  private Duration timeout = Duration.ofHours(12);

  @Override
  public Integer call() throws IOException {
    List<HostPort> addresses =
        newAddresses.stream().map(text -> cluster.parseAddress("--with", text)).toList();
    Set<Integer> selectedIds = new LinkedHashSet<>(groupIds);
    if (includesController) {
      selectedIds.add(ClusterView.CONTROLLER);
    }
    ClusterView view = ClusterView.fetchView(cluster.createConnector(), cluster.listAddresses());
    SurvivorPromotion promotion =
        SurvivorPromotion.preparePromotion(view, List.copyOf(selectedIds), addresses);
    if (promotion.getSurvivors().stream()
        .anyMatch(survivor -> survivor.groupId() == ClusterView.CONTROLLER)) {
      checkNoGroupDropped(view.plan().topology());
    }
    for (SurvivorPromotion.Survivor survivor : promotion.getSurvivors()) {
      output.getErr().println(survivor.describeLoss());
      if (survivor.groupId() != ClusterView.CONTROLLER) {
        LostMoveCheck.describeLoss(view, survivor).ifPresent(output.getErr()::println);
      }
    }
    force.requireConfirmation(
        "The lost nodes must never run on their old data again. Accept this loss?");
    output.getErr().println("Waiting for a second copy of the data...");
    List<SurvivorPromotion.Survivor> promotedSurvivors = promotion.promoteSurvivors(timeout);
    for (SurvivorPromotion.Survivor survivor : promotion.getSurvivors()) {
      if (!promotedSurvivors.contains(survivor)) {
        output
            .getErr()
            .printf(
                "Node %d was not promoted, because %s has elected a leader meanwhile.%n",
                survivor.nodeId(), ClusterView.describeGroup(survivor.groupId()));
      }
    }
    output.printRows(
        "promotions",
        promotedSurvivors.stream()
            .map(
                survivor ->
                    new PromotionRow(
                        survivor.groupId() == ClusterView.CONTROLLER ? null : survivor.groupId(),
                        survivor.nodeId(),
                        survivor.lastEntryTime().toString()))
            .toList());
    return ExitCode.OK;
  }

  /** The promoted controller continues without a group that no running node knows. */
  private void checkNoGroupDropped(Topology topology) throws IOException {
    List<Integer> knownIds = topology.groups().stream().map(GroupMetadata::groupId).toList();
    Optional<Path> directory = cluster.findDirectory();
    if (!expectedGroupIds.isEmpty()) {
      if (!Set.copyOf(expectedGroupIds).equals(Set.copyOf(knownIds))) {
        throw new CommandFailedException(
            "the running nodes know groups %s, but --expect-groups has %s; start a node of each missing group"
                .formatted(knownIds, expectedGroupIds));
      }
    } else if (directory.isEmpty()) {
      throw new CommandFailedException(
          "the running nodes know groups %s, and the messages of a group that was added later would be lost; name all groups of the cluster in --expect-groups, or use --directory"
              .formatted(knownIds));
    } else {
      List<Integer> unknownIds =
          new ClusterDirectory(directory.get()).listGroupsAddedAfter(topology);
      if (!unknownIds.isEmpty()) {
        throw new CommandFailedException(
            "no running node knows groups %s of %s, so their messages would be lost; start one of their nodes, or if they are gone or have never joined, name the other groups in --expect-groups"
                .formatted(unknownIds, directory.get()));
      }
    }
  }
}
