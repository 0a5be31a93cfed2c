package io.pomelo.server.region;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.SettingTable;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.ExchangeRegionsRequest;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.raft.config.RemoteNodeIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges the region plan with other nodes, and keeps their reports. The controller's leader asks
 * all nodes. Any other asks one of each region, so a plan also spreads without the controller.
 */
final class RegionGossip {
  private static final long INTERVAL_MS = 500;
  private static final long REPORT_LIFETIME_MS = 2000;

  /** A primary must also start while the other region is silent. */
  private static final long STARTUP_TIMEOUT_MS = 1500;

  private record TimedReport(RegionReport report, long receiveTimeMs) {}

  private final RegionStore store;
  private final RegionHost host;
  private final NodeRequestSender sender;
  private final Clock clock;
  private final Map<Integer, TimedReport> reportsByPeerId = new HashMap<>();
  private long nextExchangeTimeMs = Long.MIN_VALUE;

  /** The nodes whose answer the start still waits for. */
  private final Set<Integer> startupPeerIds = new TreeSet<>();

  private long startupDeadlineMs;
  private int roundCount;
  private SettingTable reportedSettings = SettingTable.EMPTY;

  RegionGossip(RegionStore store, RegionHost host, NodeRequestSender sender, Clock clock) {
    this.store = store;
    this.host = host;
    this.sender = sender;
    this.clock = clock;
  }

  /** Returns the recent report of {@code node}, which is in the other region if isRemote. */
  Optional<RegionReport> findReport(NodeDescriptor node, boolean isRemote) {
    return Optional.ofNullable(reportsByPeerId.get(toPeerId(node, isRemote)))
        .filter(timed -> clock.getMonotonicMs() - timed.receiveTimeMs() < REPORT_LIFETIME_MS)
        .map(TimedReport::report)
        .filter(report -> report.node().clientAddress().equals(node.clientAddress()));
  }

  /** Returns the last report of a node of this region, unless it arrived before {@code timeMs}. */
  Optional<RegionReport> findReportSince(int nodeId, long timeMs) {
    return Optional.ofNullable(reportsByPeerId.get(nodeId))
        .filter(timed -> timed.receiveTimeMs() >= timeMs)
        .map(TimedReport::report);
  }

  SettingTable getReportedSettings() {
    return reportedSettings;
  }

  private static int toPeerId(NodeDescriptor node, boolean isRemote) {
    return isRemote ? RemoteNodeIds.toRemoteId(node.nodeId()) : node.nodeId();
  }

  /** Asks the other region whether it has taken over while this node was down. */
  void beginStartupCheck() {
    List<NodeDescriptor> nodes = store.getRemoteRegion().listMembers(Region.CONTROLLER);
    if (store.isPrimary() && !nodes.isEmpty()) {
      startupDeadlineMs = clock.getMonotonicMs() + STARTUP_TIMEOUT_MS;
      nodes.forEach(node -> startupPeerIds.add(toPeerId(node, /* isRemote= */ true)));
      startupPeerIds.forEach(this::sendVersion);
    }
  }

  boolean isStartupCheckPending() {
    return !startupPeerIds.isEmpty() && clock.getMonotonicMs() < startupDeadlineMs;
  }

  void poll(boolean isControllerLeader) {
    if (clock.getMonotonicMs() < nextExchangeTimeMs || !isSpreadingPlan()) {
      return;
    }
    nextExchangeTimeMs = clock.getMonotonicMs() + INTERVAL_MS;
    if (isControllerLeader) {
      queryAllNodes();
      return;
    }
    roundCount++;
    for (boolean isRemote : List.of(false, true)) {
      Region region = isRemote ? store.getRemoteRegion() : store.getLocalRegion();
      List<NodeDescriptor> nodes = region.listMembers(Region.CONTROLLER);
      if (!nodes.isEmpty()) {
        sendVersion(toPeerId(nodes.get(Math.floorMod(roundCount, nodes.size())), isRemote));
      }
    }
  }

  /**
   * The epoch outlasts the standby, so new nodes need the plan without one too. That waits for
   * format version 5, since a node of release 0.4.0 repeats the last failover on an added group.
   */
  boolean isSpreadingPlan() {
    return !store.isPrimary()
        || store.getPlan().hasStandby()
        || host.findBrokerReplica()
            .filter(replica -> replica.getFormatVersion() >= FormatVersion.V5)
            .isPresent();
  }

  /** Exchanges versions with all nodes of both regions now. */
  void queryAllNodes() {
    listPeerIds().forEach(this::sendVersion);
  }

  /** Sends the plan to all nodes of both regions now. */
  void broadcastPlan() {
    listPeerIds().forEach(peerId -> sendRequest(peerId, store.getPlan(), null));
  }

  private List<Integer> listPeerIds() {
    return Stream.concat(
            Objects.requireNonNull(host.getPlan()).topology().nodes().stream()
                .map(NodeMetadata::nodeId),
            store.getRemoteRegion().nodes().stream().map(node -> toPeerId(node, true)))
        .toList();
  }

  private void sendVersion(int peerId) {
    sendRequest(peerId, null, null);
  }

  private void sendRequest(
      int peerId, @Nullable RegionPlan plan, @Nullable BootstrapPlan bootstrapPlan) {
    UUID clusterId = Objects.requireNonNull(host.getPlan()).clusterId();
    sender.sendRequest(
        peerId,
        FrameType.EXCHANGE_REGIONS,
        new ExchangeRegionsRequest(clusterId, store.getPlan().version(), plan, bootstrapPlan),
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            handleReport(peerId, RegionReport.decode(body), plan != null, bootstrapPlan != null);
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            // The next round repeats the request.
            startupPeerIds.remove(peerId);
          }
        });
  }

  private void handleReport(
      int peerId, RegionReport report, boolean hasSentPlan, boolean hasSentBootstrapPlan) {
    reportsByPeerId.put(peerId, new TimedReport(report, clock.getMonotonicMs()));
    if (report.plan() != null) {
      store.adoptPlan(report.plan());
    }
    // The table versions of two histories are not comparable.
    if (!report.isFenced()
        && report.version().failoverEpoch() == store.getPlan().version().failoverEpoch()
        && report.settings().version() > reportedSettings.version()) {
      reportedSettings = report.settings();
    }
    boolean isRemote = RemoteNodeIds.isRemote(peerId);
    if (report.clusterId() == null) {
      if (isRemote && store.isPrimary() && !store.isFenced() && !hasSentBootstrapPlan) {
        sendRequest(peerId, store.getPlan(), host.getPlan());
      }
      return;
    }
    if (isRemote) {
      startupPeerIds.clear();
    }
    if (!hasSentPlan && !report.version().covers(store.getPlan().version())) {
      sendRequest(peerId, store.getPlan(), null);
    }
  }
}
