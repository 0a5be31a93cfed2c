package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.LeadershipTransfers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "transfer-leadership",
    description = {
      "Move the leadership of a group or of the controller, without failing a send.",
      "It stays on the new node until the next election."
    })
final class ClusterTransferLeadershipCommand implements Callable<Integer> {
  /** The options that select whose leadership moves. */
  static final class Scope {
    @Option(
        names = "--group",
        paramLabel = "ID",
        description = "The group (default: that of --to).")
    private @Nullable Integer groupId;

    @Option(names = "--controller", description = "Move the controller's leadership.")
    private boolean controller;

    @Option(
        names = "--balance",
        description = "Spread the leaders of all groups evenly over the hosts.")
    private boolean balance;
  }

  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final OutputOption output = new OutputOption();
  @ArgGroup private Scope scope = new Scope();

  @Option(
      names = "--to",
      paramLabel = "NODE_ID",
      description = "The new leader (default: a follower).")
  private @Nullable Integer targetNodeId;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the new leader to catch up (default: 10s).")
  private Duration timeout = Duration.ofSeconds(10);

  @Override
  public Integer call() throws IOException {
    checkOptions();
    ClusterView view = ClusterView.fetchView(cluster.createConnector(), cluster.listAddresses());
    LeadershipTransfers transfers = new LeadershipTransfers(view, timeout);
    output.printRows(
        "transfers",
        scope.balance
            ? transfers.balanceLeaders()
            : List.of(transfers.transferLeadership(selectGroupId(view), targetNodeId)));
    return ExitCode.OK;
  }

  private void checkOptions() {
    if (scope.balance && targetNodeId != null) {
      throw cluster.newUsageError("--balance and --to exclude each other");
    }
    if (!scope.balance && !scope.controller && scope.groupId == null && targetNodeId == null) {
      throw cluster.newUsageError("pass --to, --group, --controller or --balance");
    }
    if (scope.groupId != null && scope.groupId < 0) {
      throw cluster.newUsageError("--group is " + scope.groupId + ", but must not be negative");
    }
  }

  private int selectGroupId(ClusterView view) {
    if (scope.controller) {
      return ClusterView.CONTROLLER;
    }
    return scope.groupId != null
        ? scope.groupId
        : view.getNode(Objects.requireNonNull(targetNodeId)).groupId();
  }
}
