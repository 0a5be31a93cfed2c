package io.pomelo.bench.chaos;

import io.pomelo.bench.chaos.BackgroundTasks.Task;
import io.pomelo.bench.chaos.PreparedFault.Starter;
import io.pomelo.bench.chaos.RelayNetwork.Link;
import io.pomelo.bench.checker.Outage;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.workload.FaultKind;
import io.pomelo.bench.workload.FaultSchedule.FaultStep;
import io.pomelo.server.throttle.DiskThrottle.Limit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The faults of node processes, their network links and their disks. */
final class NodeFaults {
  /** The load that a restored copy lacks, beyond that of its node's restart. */
  private static final Duration MIN_COPY_AGE = Duration.ofSeconds(2);

  private static final Limit IOPS_LIMIT = new Limit(100, Long.MAX_VALUE);
  private static final Limit BANDWIDTH_LIMIT = new Limit(Long.MAX_VALUE, 5 << 20);

  private final ChaosCluster cluster;
  private final BenchRun run;
  private final BackgroundTasks tasks;

  NodeFaults(ChaosCluster cluster, BenchRun run, BackgroundTasks tasks) {
    this.cluster = cluster;
    this.run = run;
    this.tasks = tasks;
  }

  PreparedFault prepareFault(FaultStep step, RandomGenerator random)
      throws IOException, InterruptedException {
    List<Integer> nodeIds = selectNodes(step, random);
    Starter starter = createStarter(step.kind(), nodeIds);
    return new PreparedFault(
        nodeIds.size() == 1 ? "node " + nodeIds.getFirst() : "nodes " + nodeIds,
        step.removesMajority() ? declareMajorityOutage(starter) : starter);
  }

  private List<Integer> selectNodes(FaultStep step, RandomGenerator random)
      throws IOException, InterruptedException {
    List<Integer> groupIds = cluster.probe.listGroupIds();
    int groupId = groupIds.get(random.nextInt(groupIds.size()));
    int leaderId = cluster.nodes.awaitLeader(groupId);
    List<Integer> followerIds = new ArrayList<>(cluster.probe.listNodeIds(groupId));
    followerIds.removeIf(nodeId -> nodeId == leaderId);
    Collections.shuffle(followerIds, random);
    List<Integer> leaderAndFollower = List.of(leaderId, followerIds.getFirst());
    return switch (Objects.requireNonNull(step.target())) {
      case LEADER -> step.kind() == FaultKind.BLOCK_LINK ? leaderAndFollower : List.of(leaderId);
      case FOLLOWER -> List.of(followerIds.getFirst());
      case MAJORITY -> random.nextBoolean() ? leaderAndFollower : followerIds;
      case ALL -> cluster.probe.listNodeIds();
    };
  }

  private Starter createStarter(FaultKind kind, List<Integer> nodeIds)
      throws IOException, InterruptedException {
    List<Integer> peerIds = cluster.probe.listNodeIds();
    return switch (kind) {
      case KILL -> createRestart(nodeIds, () -> {});
      case WIPE_DISK ->
          createRestart(
              nodeIds,
              () -> FileTrees.deleteTree(cluster.nodes.getDataDirectory(nodeIds.getFirst())));
      case RESTORE_DISK -> createRestart(nodeIds, copyDisk(nodeIds.getFirst()));
      case STOP ->
          () -> {
            cluster.stopNodes(nodeIds);
            return () -> cluster.startNodes(nodeIds);
          };
      case PAUSE ->
          () -> {
            cluster.pauseNodes(nodeIds);
            return cluster::resumeNodes;
          };
      case RESET_CONNECTIONS ->
          () -> {
            cluster.network.resetConnections(nodeIds);
            return () -> {};
          };
      case ISOLATE -> {
        List<Link> links = listTwoWayLinks(nodeIds, peerIds);
        links.addAll(listTwoWayLinks(nodeIds, List.of(RelayNetwork.CLIENTS)));
        yield createPartition(links);
      }
      case PARTITION -> createPartition(listTwoWayLinks(nodeIds, peerIds));
      case BLOCK_LINK -> createPartition(listLinks(nodeIds, nodeIds));
      case BLOCK_CLIENTS ->
          createPartition(listTwoWayLinks(nodeIds, List.of(RelayNetwork.CLIENTS)));
      case LIMIT_IOPS -> createDiskLimit(nodeIds, IOPS_LIMIT);
      case LIMIT_BANDWIDTH -> createDiskLimit(nodeIds, BANDWIDTH_LIMIT);
      case BLOCK_INBOUND -> createPartition(listLinks(peerIds, nodeIds));
      case BLOCK_OUTBOUND -> createPartition(listLinks(nodeIds, peerIds));
      default -> throw new IllegalArgumentException(kind + " is not a node fault");
    };
  }

  private Starter createRestart(List<Integer> nodeIds, Task beforeStart) {
    return () -> {
      cluster.killNodes(nodeIds);
      return () -> {
        beforeStart.run();
        cluster.startNodes(nodeIds);
      };
    };
  }

  private Starter createPartition(List<Link> links) {
    return () -> {
      cluster.network.blockLinks(links);
      return cluster.network::unblockLinks;
    };
  }

  private Starter createDiskLimit(List<Integer> nodeIds, Limit limit) {
    return () -> {
      cluster.limitDisks(nodeIds, limit);
      return () -> cluster.limitDisks(nodeIds, cluster.baseDiskLimit);
    };
  }

  /** The outage ends when a majority answers. The election after that excuses no late timer. */
  private Starter declareMajorityOutage(Starter starter) {
    return () -> {
      Outage outage = run.beginMajorityOutage();
      Task end = starter.startFault();
      return () -> {
        tasks.endOutageWhen(
            outage, cluster.probe::hasMajorities, "a majority of each group to answer");
        end.run();
      };
    };
  }

  /**
   * Copies the killed node's directory, runs the node until the copy is stale, and returns the task
   * that restores it.
   */
  private Task copyDisk(int nodeId) throws IOException, InterruptedException {
    Path directory = cluster.nodes.getDataDirectory(nodeId);
    Path copy = directory.resolveSibling("data-copy");
    cluster.killNodes(List.of(nodeId));
    FileTrees.copyTree(directory, copy);
    cluster.startNodes(List.of(nodeId));
    cluster.probe.awaitRecovery();
    Thread.sleep(MIN_COPY_AGE);
    return () -> {
      FileTrees.deleteTree(directory);
      Files.move(copy, directory);
    };
  }

  private static List<Link> listTwoWayLinks(List<Integer> firstIds, List<Integer> secondIds) {
    List<Link> links = listLinks(firstIds, secondIds);
    links.addAll(listLinks(secondIds, firstIds));
    return links;
  }

  private static List<Link> listLinks(List<Integer> sourceIds, List<Integer> targetIds) {
    List<Link> links = new ArrayList<>();
    for (int sourceId : sourceIds) {
      targetIds.forEach(targetId -> links.add(new Link(sourceId, targetId)));
    }
    return links;
  }
}
