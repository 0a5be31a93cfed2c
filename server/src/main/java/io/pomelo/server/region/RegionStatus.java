package io.pomelo.server.region;

import io.pomelo.broker.Broker;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.SettingTable;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.region.ExchangeRegionsRequest;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.protocol.region.ReplicaReport;
import io.pomelo.protocol.region.ReplicaReport.State;
import io.pomelo.raft.Replica;
import io.pomelo.raft.export.LogDescription;
import io.pomelo.raft.standby.RegionRole;
import io.pomelo.server.admin.ClusterView;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** Describes a node's part in the two regions: to other nodes, to health checks and as metrics. */
final class RegionStatus {
  /** Longer than an election in either region. */
  private static final long MAX_HEALTHY_LAG_MS = 10_000;

  private final RegionStore store;
  private final RegionHost host;

  RegionStatus(RegionStore store, RegionHost host) {
    this.store = store;
    this.host = host;
  }

  /** Returns whether the broker's metadata names the nodes of this region. */
  boolean isBrokerPublished() {
    return host.findBrokerReplica()
        .map(replica -> isPublishedIn(replica.getStateMachine().getMetadata()))
        .orElse(true);
  }

  private boolean isPublishedIn(ClusterMetadata metadata) {
    return store.getChangeCount() == 0
        || store.getLocalRegion().isPublishedIn(metadata.getTopology());
  }

  RegionReport createReport(ExchangeRegionsRequest exchange) {
    BootstrapPlan bootstrapPlan = host.getPlan();
    RegionPlan plan = store.getPlan();
    return new RegionReport(
        host.getDescriptor(),
        bootstrapPlan == null ? null : bootstrapPlan.clusterId(),
        plan.version(),
        store.isFenced(),
        host.findBrokerReplica().map(this::describeBroker).orElse(null),
        host.findControllerReplica()
            .map(
                replica ->
                    describeReplica(
                        replica,
                        isPublishedIn(replica.getStateMachine().getMetadata()),
                        position -> position))
            .orElse(null),
        exchange.knownVersion().covers(plan.version()) ? null : plan,
        exchange.clusterId() == null ? findAppliedTopology().orElse(null) : null,
        host.findBrokerReplica()
            .map(replica -> replica.getStateMachine().getArchive().findUploadFailure())
            .orElse(""),
        host.findBrokerReplica()
            .map(replica -> replica.getStateMachine().getMetadata().getSettings())
            .orElse(SettingTable.EMPTY));
  }

  private Optional<Topology> findAppliedTopology() {
    return Stream.concat(
            host.findBrokerReplica().stream()
                .map(replica -> replica.getStateMachine().getMetadata()),
            host.findControllerReplica().stream()
                .map(replica -> replica.getStateMachine().getMetadata()))
        .map(ClusterMetadata::getTopology)
        .max(Comparator.comparingLong(Topology::version));
  }

  private ReplicaReport describeBroker(Replica<Broker> replica) {
    Broker broker = replica.getStateMachine();
    return describeReplica(
        replica,
        isBrokerPublished() && !broker.getQueues().getConfirmation().isPending(),
        broker.getRecordIds()::toId);
  }

  private ReplicaReport describeReplica(
      Replica<?> replica, boolean hasMetadata, LongUnaryOperator toRecordId) {
    RegionRole role = replica.getRegion();
    LogDescription log = replica.describeLog();
    long forkPosition = findForkPosition(role);
    return new ReplicaReport(
        getState(replica, log, hasMetadata),
        role.getEpoch().number(),
        Math.max(replica.getStatus().term(), log.last().term()),
        log.last().endPosition(),
        Math.max(0, role.getDataTimeMs()),
        replica.getLog().getStandbyLagMs(),
        computeLagBytes(replica),
        forkPosition,
        forkPosition < 0 ? -1 : toRecordId.applyAsLong(forkPosition));
  }

  /** A group that the primary no longer has can be compared only with the plan. */
  private long findForkPosition(RegionRole role) {
    RegionPlan plan = store.getPlan();
    if (!plan.isStandbyFenced()) {
      return -1;
    }
    int groupId = host.getDescriptor().groupId();
    // Without a prefix, each region may have added a group of its own with this id.
    return plan.sharedPrefixes().stream()
        .filter(prefix -> prefix.groupId() == groupId)
        .mapToLong(
            prefix ->
                plan.getPrimary().listMembers(groupId).isEmpty()
                    ? prefix.endPosition()
                    : role.findEndBeforeTerm(plan.fenceTerm()))
        .findFirst()
        .orElse(-1);
  }

  private State getState(Replica<?> replica, LogDescription log, boolean hasMetadata) {
    if (replica.isLeader()) {
      return hasMetadata && !store.isFenced() ? State.SERVING : State.LEADING;
    }
    if (replica.getRegion().isDiverged()) {
      return State.DIVERGED;
    }
    if (!log.isIntact() || log.last().index() == 0) {
      return State.INCOMPLETE;
    }
    return replica.getRegion().isActive() ? State.MEMBER : State.STANDBY;
  }

  private static long computeLagBytes(Replica<?> replica) {
    return Math.max(0, replica.getAppliedPosition() - replica.getLog().getStandbyPosition());
  }

  /** {@code problems} are those that the controller's leader sees in the standby region. */
  void collectHealth(List<String> problems, List<HealthIssue> issues, List<MetricSample> samples) {
    samples.add(MetricSample.ofCount(Metric.REGION_EPOCH, store.getPlan().getEpoch()));
    samples.add(MetricSample.ofFlag(Metric.NODE_IS_STANDBY, !store.isPrimary()));
    problems.forEach(
        problem ->
            issues.add(
                new HealthIssue(HealthCause.STANDBY_UNAVAILABLE, "Standby region: " + problem)));
    if (store.isFenced()) {
      issues.add(
          new HealthIssue(
              HealthCause.STANDBY_UNAVAILABLE,
              "A failover has fenced this node, which refuses clients until 'pomelo cluster standby rejoin'"));
    }
    if (store.isFenced() || !store.getPlan().hasStandby() || store.getPlan().isStandbyFenced()) {
      return;
    }
    host.findBrokerReplica()
        .filter(Replica::isLeader)
        .ifPresent(
            leader -> {
              samples.add(
                  MetricSample.ofDuration(
                      Metric.STANDBY_LAG_SECONDS, leader.getLog().getStandbyLagMs()));
              samples.add(MetricSample.ofCount(Metric.STANDBY_LAG_BYTES, computeLagBytes(leader)));
              checkLag(leader, host.getDescriptor().groupId(), issues);
            });
    host.findControllerReplica()
        .filter(Replica::isLeader)
        .ifPresent(leader -> checkLag(leader, Region.CONTROLLER, issues));
  }

  private static void checkLag(Replica<?> leader, int groupId, List<HealthIssue> issues) {
    long lagMs = leader.getLog().getStandbyLagMs();
    if (lagMs > MAX_HEALTHY_LAG_MS) {
      issues.add(
          new HealthIssue(
              HealthCause.STANDBY_LAGGING,
              "The standby of %s is %d s and %d bytes behind"
                  .formatted(
                      ClusterView.describeGroup(groupId), lagMs / 1000, computeLagBytes(leader))));
    }
  }
}
