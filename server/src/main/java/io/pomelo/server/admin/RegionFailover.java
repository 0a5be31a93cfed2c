package io.pomelo.server.admin;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.AbandonGroupsRequest;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.protocol.region.ReplicaReport;
import io.pomelo.protocol.region.ReplicaReport.State;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one region continue without the other. Its nodes pass the new plan on, so the failover
 * finishes without its caller once one of them has it.
 */
public final class RegionFailover {
  /**
   * What the region has of one broker group, or of the controller.
   *
   * @param dataUntil everything that the group had acknowledged by then; null if it has no copy
   */
  public record Copy(String group, @Nullable String dataUntil) {}

  private final RegionView view;
  private final boolean isSecond;
  private final Region region;

  private RegionFailover(RegionView view, boolean isSecond) {
    this.view = view;
    this.isSecond = isSecond;
    region = view.plan().getRegion(isSecond);
  }

  /**
   * Selects the standby region, and changes nothing. If that is lost or fenced during a switchover
   * or a failover, it selects the region that was taking over.
   */
  public static RegionFailover prepareFailover(RegionView view) {
    view.checkHasStandby();
    RegionPlan plan = view.plan();
    RegionFailover toStandby = new RegionFailover(view, !plan.isSecondPrimary());
    if (toStandby.isNeedless()) {
      throw NodeReplacement.newRefusal(
          plan.isStandbyFenced()
              ? "the primary region serves, and the other is fenced; run 'pomelo cluster standby rejoin'"
              : "the primary region serves and the standby is current; 'pomelo cluster standby switchover' loses nothing");
    }
    RegionFailover toPrimary = new RegionFailover(view, plan.isSecondPrimary());
    boolean canPrimaryServe = toPrimary.findObstacle().isEmpty();
    Optional<String> obstacle = toStandby.findObstacle();
    if (obstacle.isEmpty() && plan.isStandbyFenced() && canPrimaryServe) {
      // A repeated command must not undo the failover that it has begun.
      obstacle =
          Optional.of(
              "it is fenced, and each group has a running majority in the primary region; wait for their leaders, or stop the primary's nodes to return to the fenced region");
    }
    if (obstacle.isEmpty()) {
      return toStandby;
    }
    if (view.isSwitching() && canPrimaryServe) {
      return toPrimary;
    }
    throw NodeReplacement.newRefusal("the standby region cannot take over: " + obstacle.get());
  }

  private boolean isNeedless() {
    RegionPlan plan = view.plan();
    return view.listRaftGroupIds().stream()
        .allMatch(
            groupId ->
                view.findLeader(plan.getPrimary(), groupId, State.SERVING)
                    .filter(leader -> leader.replica().lagMs() <= RegionPlan.MAX_SWITCHOVER_LAG_MS)
                    .isPresent());
  }

  private Optional<String> findObstacle() {
    for (int groupId : listOwnRaftGroupIds()) {
      String name = ClusterView.describeGroup(groupId);
      int memberCount = region.listMembers(groupId).size();
      int runningCount = view.listMembers(region, groupId).size();
      if (2 * runningCount <= memberCount) {
        return Optional.of(
            "only %d of the %d nodes of %s answer there"
                .formatted(runningCount, memberCount, name));
      }
      if (listCopies(groupId).isEmpty()) {
        return Optional.of("no running node has a complete copy of " + name);
      }
    }
    return Optional.empty();
  }

  private List<Integer> listOwnRaftGroupIds() {
    return Stream.concat(RegionView.listGroupIds(region).stream(), Stream.of(Region.CONTROLLER))
        .toList();
  }

  private List<RegionView.Member> listCopies(int groupId) {
    return view.listMembers(region, groupId).stream()
        .filter(member -> member.replica().state() != State.INCOMPLETE)
        .toList();
  }

  /** Returns the groups that have no nodes in the region, and are given up until a rejoin. */
  public List<Integer> listMissingGroupIds() {
    return view.listRaftGroupIds().stream()
        .filter(groupId -> region.listMembers(groupId).isEmpty())
        .toList();
  }

  public List<Copy> listCopies() {
    return Stream.concat(listOwnRaftGroupIds().stream(), listMissingGroupIds().stream())
        .map(
            groupId ->
                new Copy(
                    StandbyStatus.formatGroupId(groupId),
                    findDataTime(groupId).map(Instant::toString).orElse(null)))
        .toList();
  }

  /** Returns nothing if the region has no copy of the group. */
  Optional<Instant> findDataTime(int groupId) {
    return StandbyStatus.findDataTime(listCopies(groupId)).map(this::limitToFence);
  }

  /** A fenced region's log goes on, and has nothing that the other acknowledged since the fence. */
  private Instant limitToFence(Instant time) {
    RegionPlan plan = view.plan();
    Instant fenceTime =
        Instant.ofEpochMilli(
            RestoreGeneration.getStartTimeMs(RestoreGeneration.getGeneration(plan.fenceTerm())));
    return plan.isStandbyFenced() && isSecond != plan.isSecondPrimary() && fenceTime.isBefore(time)
        ? fenceTime
        : time;
  }

  public List<HostPort> listAddresses() {
    return RegionView.listAddresses(region);
  }

  /** Returns the view of the region once all of its groups serve. */
  public RegionView failOver(Duration timeout) throws IOException {
    RegionView next = new RegionView(view.connector(), view.clusterId(), createPlan(), Map.of());
    List<Exception> failures = ConcurrentTasks.tryForEach(listAddresses(), next::sendPlan);
    if (failures.size() == region.nodes().size()) {
      throw new IOException(failures.getFirst().getMessage(), failures.getFirst());
    }
    if (!listMissingGroupIds().isEmpty()) {
      abandonMissingGroups(next, timeout);
    }
    Retries.runWithRetries(timeout, () -> next.fetchRegion(region).checkServing());
    return next.fetchRegion(region);
  }

  /** The voters are the directories that run now. */
  private RegionPlan createPlan() {
    long highestTerm =
        view.reports().values().stream()
            .flatMap(report -> Stream.of(report.broker(), report.controller()))
            .filter(Objects::nonNull)
            .mapToLong(ReplicaReport::term)
            .reduce(view.plan().failoverTerm(), Math::max);
    List<NodeDescriptor> nodes =
        region.nodes().stream()
            .map(
                node ->
                    Optional.ofNullable(view.reports().get(node.clientAddress()))
                        .map(RegionReport::node)
                        .orElse(node))
            .toList();
    return view.plan()
        .failOverTo(
            isSecond,
            new Region(nodes, region.controllerNodeIds()),
            RestoreGeneration.computeNextValue(highestTerm, System.currentTimeMillis()),
            RegionView.listGroupIds(region).stream().map(this::findSharedPrefix).toList());
  }

  /** Whichever replica is elected has what a majority has copied. */
  private RegionPlan.SharedPrefix findSharedPrefix(int groupId) {
    long endPosition =
        view.listMembers(region, groupId, State.STANDBY).stream()
            .map(member -> member.replica().endPosition())
            .sorted(Comparator.reverseOrder())
            .skip(region.listMembers(groupId).size() / 2)
            .findFirst()
            .orElse(0L);
    return new RegionPlan.SharedPrefix(groupId, endPosition);
  }

  private void abandonMissingGroups(RegionView next, Duration timeout) throws IOException {
    AbandonGroupsRequest request =
        new AbandonGroupsRequest(UUID.randomUUID(), listMissingGroupIds());
    Retries.runWithRetries(
        timeout,
        () -> {
          RegionView.Member leader =
              next.fetchRegion(region)
                  .findLeader(region, Region.CONTROLLER)
                  .orElseThrow(() -> new IOException("the controller has no leader"));
          // A controller that never learned of the groups has published its addresses by now.
          if (leader.replica().state() != State.SERVING) {
            view.connector()
                .createClient(leader.getAddress())
                .sendRequest(FrameType.ABANDON_GROUPS, request, NodeClient.STATUS_TIMEOUT);
          }
        });
  }
}
