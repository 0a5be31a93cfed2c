package io.pomelo.rocketmq.session;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.ClientHosts;
import io.pomelo.rocketmq.cluster.HostMonitor;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the consumers whose connections are open, but whose processes do not run. A majority of the
 * broker group must agree: a consumer that has lost only this node still takes its share of the
 * queues, by another node's list. Silence is counted in polls, as in {@link HostMonitor}.
 */
final class MemberMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int PROBE_POLL_COUNT = 4;
  private static final int SILENT_POLL_COUNT = 12;

  /** Orderly members ask for a lock only when they rebalance, so that repeats until it expires. */
  private static final int REBALANCE_POLL_COUNT = 8;

  private static final int LOCK_EXPIRY_POLL_COUNT = 144;
  private static final Call<ClientHosts> REPORT_QUERY =
      new Call<>(FrameType.GET_CLIENT_HOSTS, Encodable.EMPTY, ClientHosts::decode);

  private static final class Member {
    long activityCount;
    int silentPollCount;
    boolean wasProbed;
    boolean isOmitted;
  }

  private final Gateway gateway;
  private final Consumer<String> rebalancer;
  private final PeriodicTask pollTask;
  private final Map<ClientSession, Member> members = new HashMap<>();
  private final Set<Long> silentIds = new HashSet<>();
  private final Map<Integer, Set<Long>> silentIdsByPeer = new HashMap<>();
  private final Set<Integer> queriedPeerIds = new HashSet<>();

  /** {@code rebalancer} receives each consumer group whose members must rebalance. */
  MemberMonitor(Gateway gateway, Consumer<String> rebalancer) {
    this.gateway = gateway;
    this.rebalancer = rebalancer;
    pollTask = new PeriodicTask(gateway.getRuntime(), POLL_INTERVAL, this::pollMembers);
  }

  void addMember(ClientSession session) {
    members.computeIfAbsent(session, _ -> new Member());
    pollTask.ensureScheduled();
  }

  /** Returns the holder ids of the members that do not answer this node. */
  Set<Long> getSilentIds() {
    return silentIds;
  }

  boolean isOmitted(ClientSession session) {
    Member member = members.get(session);
    return member != null
        && member.isOmitted
        && member.activityCount == session.getConnection().getActivityCount();
  }

  private boolean pollMembers() {
    members.keySet().removeIf(session -> session.getConsumers().isEmpty());
    silentIds.clear();
    members.forEach(this::probeMember);
    List<NodeMetadata> nodes =
        gateway.getCluster().getMetadataCache().getMetadata().listGroupNodes(gateway.getGroupId());
    if (silentIds.isEmpty()) {
      silentIdsByPeer.clear();
    } else {
      nodes.forEach(node -> queryPeer(node.nodeId()));
    }
    members.forEach((session, member) -> updateOmission(session, member, nodes.size() / 2));
    return !members.isEmpty();
  }

  private void probeMember(ClientSession session, Member member) {
    RemotingConnection connection = session.getConnection();
    if (!member.wasProbed) {
      member.wasProbed = true;
      var _ = connection.sendProbe();
    }
    if (member.activityCount != connection.getActivityCount() || connection.isPausedByBudget()) {
      member.activityCount = connection.getActivityCount();
      member.silentPollCount = 0;
    } else if (++member.silentPollCount == PROBE_POLL_COUNT) {
      var _ = connection.sendProbe();
    } else if (isSilent(session, member)) {
      silentIds.add(session.getHolderId());
    }
  }

  /** A client that has never answered may not implement the probe. */
  private static boolean isSilent(ClientSession session, Member member) {
    return member.silentPollCount >= SILENT_POLL_COUNT && session.getConnection().hasSentResponse();
  }

  private void updateOmission(ClientSession session, Member member, int requiredPeerCount) {
    boolean wasOmitted = member.isOmitted;
    member.isOmitted =
        isSilent(session, member)
            && silentIdsByPeer.values().stream()
                    .filter(ids -> ids.contains(session.getHolderId()))
                    .count()
                >= requiredPeerCount;
    if (member.isOmitted != wasOmitted
        || (member.isOmitted
            && member.silentPollCount <= LOCK_EXPIRY_POLL_COUNT
            && member.silentPollCount % REBALANCE_POLL_COUNT == 0)) {
      session.getConsumersByGroup().keySet().forEach(rebalancer);
    }
  }

  private void queryPeer(int nodeId) {
    if (nodeId != gateway.getNodeId() && queriedPeerIds.add(nodeId)) {
      var _ =
          gateway
              .callNode(nodeId, REPORT_QUERY, gateway.getCluster().getRequestTimeout())
              .exceptionally(_ -> ClientHosts.NONE)
              .thenAccept(
                  report -> {
                    queriedPeerIds.remove(nodeId);
                    silentIdsByPeer.put(nodeId, report.silentIds());
                  });
    }
  }
}
