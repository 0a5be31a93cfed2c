package io.pomelo.bench.chaos;

import io.pomelo.bench.chaos.RelayNetwork.Relay;
import io.pomelo.bench.workload.FaultSchedule;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.throttle.DiskThrottle;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A local cluster whose traffic may pass through a {@link RelayNetwork}. Used by one thread. */
final class ChaosCluster implements AutoCloseable {
  /** The relays take the same ports on the advertised loopback address. */
  private static final String LISTEN_HOST = "127.0.0.2";

  final LocalCluster nodes;
  final RelayNetwork network;
  final ClusterProbe probe;

  /** The limit of a disk without a fault. */
  final DiskThrottle.Limit baseDiskLimit;

  private final boolean relayed;
  private final boolean throttled;
  private @Nullable ProcessPause pause;

  /** Writes the configuration that the faults of {@code schedule} need, and starts nothing. */
  ChaosCluster(LocalClusterBuilder builder, FaultSchedule schedule) throws IOException {
    relayed = schedule.steps().stream().anyMatch(step -> step.kind().isNetworkFault());
    baseDiskLimit =
        schedule.diskIops() > 0
            ? new DiskThrottle.Limit(schedule.diskIops(), Long.MAX_VALUE)
            : DiskThrottle.Limit.NONE;
    throttled =
        schedule.diskIops() > 0
            || schedule.steps().stream().anyMatch(step -> step.kind().isDiskLimit());
    nodes = (relayed ? builder.listenHost(LISTEN_HOST) : builder).build();
    probe = new ClusterProbe(nodes);
    network = new RelayNetwork(createRelays(nodes.listNodeIds()));
  }

  /** Returns when the cluster accepts sends. */
  void startCluster() throws IOException, InterruptedException {
    limitDisks(probe.listNodeIds(), baseDiskLimit);
    network.startListening(probe.listNodeIds());
    nodes.startNodes();
  }

  /** Starts and creates a group without keys, and returns its id. */
  int addGroup() throws IOException, InterruptedException {
    List<Integer> nodeIds = nodes.configureGroups(1);
    limitDisks(nodeIds, baseDiskLimit);
    network.addRelays(createRelays(nodeIds));
    network.startListening(nodeIds);
    nodes.createGroups(nodeIds);
    return nodes.getConfigs().getLast().groupId();
  }

  /** Stops the nodes of a group that the controller has removed. */
  void retireGroup(int groupId) throws IOException {
    network.stopListening(probe.listNodeIds(groupId));
    nodes.retireGroup(groupId);
  }

  /** Starts nodes that have exited, and returns when they answer. */
  void startNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    network.startListening(nodeIds);
    nodes.restartNodes(nodeIds);
  }

  void killNodes(List<Integer> nodeIds) throws IOException {
    network.stopListening(nodeIds);
    nodes.killNodes(nodeIds);
  }

  void stopNodes(List<Integer> nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      nodes.stopNode(nodeId);
    }
    network.stopListening(nodeIds);
  }

  /** The first call for a node must precede its start. */
  void limitDisks(List<Integer> nodeIds, DiskThrottle.Limit limit) throws IOException {
    for (int nodeId : throttled ? nodeIds : List.<Integer>of()) {
      DiskThrottle.writeLimit(nodes.getDataDirectory(nodeId).resolveSibling("."), limit);
    }
  }

  void pauseNodes(List<Integer> nodeIds) throws IOException {
    pause =
        new ProcessPause(
            nodeIds.stream().flatMap(nodeId -> nodes.findPid(nodeId).stream()).toList());
  }

  void resumeNodes() throws IOException {
    if (pause != null) {
      pause.close();
      pause = null;
    }
  }

  @Override
  public void close() throws IOException {
    try (network;
        nodes) {
      network.unblockLinks();
      resumeNodes();
    }
  }

  private List<Relay> createRelays(List<Integer> nodeIds) throws IOException {
    List<Relay> relays = new ArrayList<>();
    for (int nodeId : relayed ? nodeIds : List.<Integer>of()) {
      NodeConfig config = nodes.getConfigs().get(nodeId);
      relays.add(createRelay(nodeId, false, config.clientAddress()));
      relays.add(createRelay(nodeId, true, config.peerAddress()));
    }
    return relays;
  }

  private static Relay createRelay(int nodeId, boolean peerPort, HostPort advertised)
      throws IOException {
    return new Relay(
        nodeId,
        peerPort,
        advertised.resolveAddress(),
        new InetSocketAddress(LISTEN_HOST, advertised.port()));
  }
}
