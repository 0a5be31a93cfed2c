package io.pomelo.rocketmq.cluster;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.ClientHosts;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds the client hosts that can no longer reach this node, and reports them to it for the {@link
 * MasterSelector}s of all nodes. Silence is counted in polls, so that a pause of this process is
 * not attributed to a client.
 */
public final class HostMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  // After this many polls without data from a host: probe the connection that was active last;
  // probe all of them, which is then repeated; report the host as silent.
  private static final int FIRST_PROBE_POLL_COUNT = 2;
  private static final int FULL_PROBE_POLL_COUNT = 3;
  private static final int SILENT_POLL_COUNT = 5;

  private static final class Host {
    final Set<RemotingConnection> connections = new HashSet<>();
    RemotingConnection lastActiveConnection;
    int silentPollCount;

    /** A connection alone proves nothing, because a proxy may have opened it. */
    boolean hasSentData;

    Host(RemotingConnection firstConnection) {
      lastActiveConnection = firstConnection;
    }
  }

  private final Gateway gateway;
  private final Supplier<Set<Long>> silentMemberIds;
  private final PeriodicTask pollTask;
  private final Map<Long, Host> hostsById = new HashMap<>();

  /** {@code silentMemberIds} are reported with the silent hosts, for the other nodes to read. */
  public HostMonitor(Gateway gateway, Supplier<Set<Long>> silentMemberIds) {
    this.silentMemberIds = silentMemberIds;
    this.gateway = gateway;
    pollTask = new PeriodicTask(gateway.getRuntime(), POLL_INTERVAL, this::pollHosts);
  }

  public void addConnection(RemotingConnection connection) {
    Host host =
        hostsById.computeIfAbsent(
            ClientHosts.computeHostId(connection.getRemoteAddress()), _ -> new Host(connection));
    host.connections.add(connection);
    connection.addCloseListener(() -> host.connections.remove(connection));
    pollTask.ensureScheduled();
  }

  private boolean pollHosts() {
    hostsById.values().removeIf(host -> host.connections.isEmpty());
    Set<Long> responsiveIds = new HashSet<>();
    Set<Long> silentIds = new HashSet<>(silentMemberIds.get());
    hostsById.forEach(
        (hostId, host) -> {
          pollHost(host);
          if (host.silentPollCount >= SILENT_POLL_COUNT) {
            silentIds.add(hostId);
          } else if (host.hasSentData) {
            responsiveIds.add(hostId);
          }
        });
    var _ =
        gateway
            .loadMetadata()
            .thenCompose(
                _ ->
                    gateway.callLocalReplica(
                        Call.withEmptyResponse(
                            FrameType.REPORT_CLIENT_HOSTS,
                            new ClientHosts(responsiveIds, silentIds))));
    return !hostsById.isEmpty();
  }

  private static void pollHost(Host host) {
    host.silentPollCount++;
    for (RemotingConnection connection : host.connections) {
      if (connection.takeActivity()) {
        host.lastActiveConnection = connection;
        host.silentPollCount = 0;
        host.hasSentData = true;
      }
    }
    if (host.silentPollCount == FIRST_PROBE_POLL_COUNT) {
      sendProbe(host.lastActiveConnection);
    } else if (host.silentPollCount % SILENT_POLL_COUNT == FULL_PROBE_POLL_COUNT) {
      host.connections.forEach(HostMonitor::sendProbe);
    }
  }

  private static void sendProbe(RemotingConnection connection) {
    var _ = connection.sendProbe();
  }
}
