package io.pomelo.server.admin;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Raises the format version of a cluster whose nodes all run this release. */
public final class UpgradeFinalization {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterView view;

  private UpgradeFinalization(ClusterView view) {
    this.view = view;
  }

  /** Throws a refusal that names {@code feature} unless the controller has format version 4. */
  public static void checkFinalized(
      NodeConnector connector, List<HostPort> addresses, String feature) throws IOException {
    try {
      Retries.runWithRetries(
          ELECTION_TIMEOUT,
          () ->
              ClusterView.fetchView(connector, addresses)
                  .checkControllerVersion(feature, FormatVersion.V4));
    } catch (IOException e) {
      throw new IOException(
          feature + " needs format version 4, so the cluster must be running: " + e.getMessage(),
          e);
    }
  }

  /**
   * Checks, without changing anything, that every member of a group and every node of the standby
   * region runs this release.
   */
  public static UpgradeFinalization prepareFinalization(ClusterView view) throws IOException {
    List<Integer> silentIds =
        view.plan().topology().listBrokerNodes().stream()
            .map(NodeMetadata::nodeId)
            .filter(nodeId -> !view.reports().containsKey(nodeId))
            .toList();
    if (!silentIds.isEmpty()) {
      throw NodeReplacement.newRefusal(
          "nodes "
              + silentIds
              + " do not answer, and may run an earlier release; start or replace them first");
    }
    List<Integer> outdatedIds = listOutdatedNodeIds(view);
    if (!outdatedIds.isEmpty()) {
      throw NodeReplacement.newRefusal(
          "nodes %s run a release without format version %d; upgrade them first"
              .formatted(outdatedIds, FormatVersion.CURRENT));
    }
    UpgradeFinalization finalization = new UpgradeFinalization(view);
    Optional<String> standbyStep =
        finalization.isFinished() ? Optional.empty() : fetchStandbyStep(view);
    if (standbyStep.isPresent()) {
      throw NodeReplacement.newRefusal(
          "a standby node without format version %d would stop; first %s"
              .formatted(FormatVersion.CURRENT, standbyStep.get()));
    }
    return finalization;
  }

  /** Returns what the operator must do in the standby region, which applies the same logs. */
  private static Optional<String> fetchStandbyStep(ClusterView view) throws IOException {
    List<HostPort> servers =
        view.plan().topology().nodes().stream()
            .filter(node -> view.reports().containsKey(node.nodeId()))
            .map(node -> HostPort.parse(node.clientAddress()))
            .toList();
    List<HostPort> addresses =
        RegionView.listAddresses(
            RegionView.fetchView(view.connector(), servers).plan().getStandby());
    Map<HostPort, NodeStatus> statuses = view.connector().fetchStatuses(addresses);
    List<HostPort> silentAddresses =
        addresses.stream().filter(address -> !statuses.containsKey(address)).toList();
    if (!silentAddresses.isEmpty()) {
      return Optional.of(
          "start the standby region's nodes at %s with this release (or run 'pomelo cluster standby remove' if the region is lost)"
              .formatted(silentAddresses));
    }
    List<HostPort> outdatedAddresses =
        addresses.stream()
            .filter(address -> isOutdated(Objects.requireNonNull(statuses.get(address))))
            .toList();
    return outdatedAddresses.isEmpty()
        ? Optional.empty()
        : Optional.of("upgrade the standby region's nodes at " + outdatedAddresses);
  }

  /** As {@link #fetchStandbyStep}, for a health check, which a failed query must not end. */
  static Optional<String> fetchStandbyAdvice(ClusterView view) {
    try {
      return isPending(view) ? fetchStandbyStep(view) : Optional.empty();
    } catch (IOException | PomeloException _) {
      return Optional.of("upgrade the standby region, if there is one");
    }
  }

  /** Returns whether every node reports that its group has this release's version. */
  public boolean isFinished() {
    return listUnfinishedNodeIds(view).isEmpty();
  }

  /** Returns the spares and replaced nodes whose release is unknown. */
  public List<Integer> listSilentSpareIds() {
    return view.plan().topology().listSpareNodes().stream()
        .map(NodeMetadata::nodeId)
        .filter(nodeId -> !view.reports().containsKey(nodeId))
        .toList();
  }

  /** Makes the upgrade final. The groups then follow the controller by themselves. */
  public void raiseControllerVersion(Duration timeout) throws IOException {
    Retries.runWithRetries(
        timeout,
        () -> {
          ClusterView controller = view.fetchCurrentGroup(ClusterView.CONTROLLER);
          int version =
              controller
                  .createClient(controller.getLeader(ClusterView.CONTROLLER))
                  .sendRequest(
                      FrameType.FINALIZE_UPGRADE,
                      target -> target.writeByte(FormatVersion.CURRENT),
                      NodeClient.STATUS_TIMEOUT)
                  .readUnsignedByte();
          if (version < FormatVersion.CURRENT) {
            throw new IOException(
                "the controller still has format version "
                    + version
                    + "; check that all of its nodes run, and repeat the command");
          }
        });
  }

  public void awaitGroups(Duration timeout) throws IOException {
    Retries.runWithRetries(
        timeout,
        () -> {
          List<Integer> nodeIds = listUnfinishedNodeIds(view.fetchAllGroups());
          if (!nodeIds.isEmpty()) {
            throw new IOException(
                "the upgrade is final, and nodes "
                    + nodeIds
                    + " follow once all members of their groups run");
          }
        });
  }

  /** A replica that replays its log has an early version, so only the leaders count. */
  private static boolean isPending(ClusterView view) {
    return listOutdatedNodeIds(view).size() < view.reports().size()
        && view.plan().topology().groups().stream()
            .flatMap(group -> view.findLeader(group.groupId()).stream())
            .anyMatch(
                leader -> view.getVersion(leader).groupFormatVersion() < FormatVersion.CURRENT);
  }

  static List<ClusterHealth.Warning> listWarnings(
      ClusterView view, Optional<String> standbyAdvice) {
    if (!isPending(view)) {
      return listOutdatedSpares(view);
    }
    List<Integer> outdatedIds = listOutdatedNodeIds(view);
    return List.of(
        new ClusterHealth.Warning(
            "upgrade_not_finalized",
            outdatedIds,
            "The cluster can still be rolled back, and lacks the features of format version %d; %s%srun 'pomelo cluster finalize-upgrade'"
                .formatted(
                    FormatVersion.CURRENT,
                    standbyAdvice.map(advice -> advice + ", and then ").orElse(""),
                    outdatedIds.isEmpty() ? "" : "upgrade nodes " + outdatedIds + ", and then ")));
  }

  /** A spare that was down during the finalization can return with an earlier release. */
  private static List<ClusterHealth.Warning> listOutdatedSpares(ClusterView view) {
    int formatVersion =
        view.plan().topology().listBrokerNodes().stream()
            .filter(node -> view.findReplica(node.groupId(), node).isPresent())
            .mapToInt(node -> view.getVersion(node).groupFormatVersion())
            .max()
            .orElse(0);
    List<Integer> spareIds =
        view.plan().topology().listSpareNodes().stream()
            .filter(spare -> view.reports().containsKey(spare.nodeId()))
            .filter(spare -> view.getVersion(spare).maxFormatVersion() < formatVersion)
            .map(NodeMetadata::nodeId)
            .toList();
    return spareIds.isEmpty()
        ? List.of()
        : List.of(
            new ClusterHealth.Warning(
                "spare_outdated",
                spareIds,
                "Spares %s run a release without format version %d, and replace no node until they are upgraded"
                    .formatted(spareIds, formatVersion)));
  }

  private static List<Integer> listOutdatedNodeIds(ClusterView view) {
    return view.reports().entrySet().stream()
        .filter(report -> isOutdated(report.getValue().status()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private static boolean isOutdated(NodeStatus node) {
    return node.version().maxFormatVersion() < FormatVersion.CURRENT;
  }

  private static List<Integer> listUnfinishedNodeIds(ClusterView view) {
    return view.plan().topology().listBrokerNodes().stream()
        .filter(
            node ->
                !view.reports().containsKey(node.nodeId())
                    || view.getVersion(node).groupFormatVersion() < FormatVersion.CURRENT)
        .map(NodeMetadata::nodeId)
        .toList();
  }
}
