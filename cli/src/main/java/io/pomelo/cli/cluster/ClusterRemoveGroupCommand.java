package io.pomelo.cli.cluster;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.AdminClient;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.SetGroupStatusRequest;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove-group",
    description = {
      "Move a group's keys to the other groups, and remove it once it is empty.",
      "Its messages, timers and open transactions move with the keys. Repeating the command is safe."
    })
final class ClusterRemoveGroupCommand implements Callable<Integer> {
  record Result(int groupId, String status) {}

  @Parameters(paramLabel = "GROUP_ID")
  private int groupId;

  @Option(
      names = "--discard-acknowledged",
      description =
          "Delete the messages that all subscriptions have acknowledged, instead of copying them.")
  private boolean discardsAcknowledged;

  /** The default, which release 0.4.0 had as an option. */
  @Option(names = "--await-retention", hidden = true)
  private boolean awaitsRetention;

  @Option(
      names = "--cancel",
      description = "End a removal that is not complete, and give the group keys again.")
  private boolean cancels;

  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final GrowthWaitOptions waitOptions = new GrowthWaitOptions();
  @Mixin private final ForceOption force = new ForceOption();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    cluster.checkPrimaryDirectory();
    if (Stream.of(cancels, discardsAcknowledged, awaitsRetention).filter(isSet -> isSet).count()
        > 1) {
      throw cluster.newUsageError(
          "--cancel, --discard-acknowledged and --await-retention exclude each other");
    }
    try (PomeloClient client = cluster.openClient()) {
      AdminClient admin = client.newAdminClient();
      if (cancels) {
        admin.getGrowth().setGroupStatus(groupId, GroupStatus.ACTIVE);
        waitOptions.awaitMoves(admin.getGrowth(), output).printTo(output);
      } else {
        output.printObject(new Result(groupId, removeGroup(admin) ? "removed" : "draining"));
      }
    }
    return ExitCode.OK;
  }

  private boolean removeGroup(AdminClient admin) throws IOException, InterruptedException {
    GroupStatus status =
        discardsAcknowledged ? GroupStatus.DRAINING : GroupStatus.DRAINING_BY_RETENTION;
    Topology topology = admin.describeCluster().getTopology();
    GroupMetadata group = topology.findGroup(groupId);

    if (group != null && group.status() != status && (group.isActive() || discardsAcknowledged)) {
      force.requireConfirmation(
          "Remove group "
              + groupId
              + (discardsAcknowledged
                  ? "? Its acknowledged messages can then no longer be replayed."
                  : "?"));
    }
    try {
      admin.getGrowth().setGroupStatus(groupId, status);
    } catch (PomeloException e) {
      // An earlier command may have returned before the removal ended.
      if (!provesRemoval(e)) {
        throw e;
      }
      if (!retireLocalNodes()) {
        output
            .getErr()
            .println("Group " + groupId + " has been removed. Stop its nodes if they still run.");
      }
      return true;
    }
    waitOptions.awaitStatus(
        admin.getGrowth(),
        output,
        progress -> !progress.drainingGroupIds().contains(groupId),
        wait -> wait.groupId() == groupId || wait.topic().isEmpty());
    GroupMetadata remainingGroup = admin.describeCluster().getTopology().findGroup(groupId);
    if (remainingGroup != null && remainingGroup.isActive()) {
      throw new CommandFailedException("the removal of group " + groupId + " was cancelled");
    }
    boolean isRemoved = remainingGroup == null && confirmRemoval(admin, status);
    if (isRemoved) {
      output
          .getErr()
          .println(
              (retireLocalNodes() ? "Stopped the nodes at " : "Stop the nodes at ")
                  + topology.listGroupNodes(groupId).stream()
                      .map(NodeMetadata::clientAddress)
                      .collect(Collectors.joining(", "))
                  + ". Remove them from the clients' server lists; their data can be deleted.");
    }
    return isRemoved;
  }

  /** Throws if the controller was restored to a state without the group during the wait. */
  private boolean confirmRemoval(AdminClient admin, GroupStatus status) {
    try {
      admin.getGrowth().setGroupStatus(groupId, status);
      return false;
    } catch (PomeloException e) {
      if (provesRemoval(e)) {
        return true;
      }
      throw e;
    }
  }

  /** A group that a restore has excluded is not found either, but has undelivered messages. */
  private boolean provesRemoval(PomeloException refusal) {
    return refusal.getErrorCode() == ErrorCode.GROUP_NOT_FOUND
        && String.valueOf(refusal.getMessage())
            .contains(SetGroupStatusRequest.describeRemovedGroup(groupId));
  }

  /**
   * Returns whether {@code --directory} now records the group as removed, and none of its nodes
   * answers.
   */
  private boolean retireLocalNodes() throws IOException, InterruptedException {
    Optional<Path> directory = cluster.findDirectory();
    return directory.isPresent() && LocalCluster.open(directory.get()).retireGroup(groupId);
  }
}
