package io.pomelo.server.admin;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.protocol.inspection.GroupContents;
import io.pomelo.protocol.inspection.RecordIdRanges;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.protocol.region.ReplicaReport.State;
import io.pomelo.server.support.Retries;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Delivers what a fenced region acknowledged and did not ship, and then makes it the standby. The
 * region is only read until the end, so an interrupted rejoin can be repeated. It reads all that
 * can fail before its first change. See journal/group-adoption.md.
 */
public final class RegionRejoin implements Closeable {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A decision of the fenced region that does not hold in the new primary.
   *
   * @param id a transaction id or a timer handle
   */
  public record Conflict(String id, String decision, String outcome) {}

  /**
   * What was delivered.
   *
   * @param reorderedKeys their unshipped messages follow those that were sent after the failover
   * @param uncheckedGroupIds their log no longer had all decisions, so those were not repeated
   * @param abandonedGroupIds what they had not shipped is lost
   */
  public record Result(
      long messageCount,
      long timerCount,
      List<String> createdTopics,
      List<GroupAdoption.TopicKey> reorderedKeys,
      List<Conflict> conflicts,
      List<Integer> uncheckedGroupIds,
      List<Integer> abandonedGroupIds,
      List<GroupAdoption.Omission> omissions) {}

  private final StandbyAdmin standby;
  private final RegionView view;
  private final PomeloClient client;
  private final Map<Integer, RegionView.Member> leadersByGroupId = new TreeMap<>();
  private final Set<Integer> abandonedGroupIds;
  private final List<ExcludedGroup> groups = new ArrayList<>();
  private final List<GroupAdoption> adoptions = new ArrayList<>();
  private final List<Integer> uncheckedGroupIds = new ArrayList<>();
  private @Nullable DecisionReplay replay;

  private RegionRejoin(
      StandbyAdmin standby, RegionView view, PomeloClient client, Set<Integer> abandonedGroupIds)
      throws IOException {
    this.abandonedGroupIds = new TreeSet<>(abandonedGroupIds);
    this.standby = standby;
    this.view = view;
    this.client = client;
    view.checkServing();
    List<Integer> groupIds = RegionView.listGroupIds(view.plan().getStandby());
    if (!groupIds.containsAll(abandonedGroupIds)) {
      throw NodeReplacement.newRefusal(
          "--abandon-groups names %s, but the fenced region has the groups %s"
              .formatted(this.abandonedGroupIds, groupIds));
    }
    for (int groupId : groupIds) {
      locateGroup(groupId);
    }
  }

  /**
   * Connects to the leaders of the fenced region, and changes nothing.
   *
   * @param abandonedGroupIds the fenced groups that cannot elect a leader, and are not read
   */
  public static RegionRejoin prepareRejoin(
      StandbyAdmin standby, PomeloClient client, Set<Integer> abandonedGroupIds)
      throws IOException {
    if (!standby.fetchView().plan().isStandbyFenced()) {
      throw NodeReplacement.newRefusal("no region is fenced, so there is nothing to rejoin");
    }
    List<RegionRejoin> located = new ArrayList<>();
    Retries.runWithRetries(
        LEADER_TIMEOUT,
        () ->
            located.add(new RegionRejoin(standby, standby.fetchView(), client, abandonedGroupIds)));
    RegionRejoin rejoin = located.getFirst();
    try {
      rejoin.connectToLeaders();
    } catch (IOException | RuntimeException e) {
      rejoin.close();
      throw e;
    }
    return rejoin;
  }

  private void locateGroup(int groupId) throws IOException {
    Region fenced = view.plan().getStandby();
    for (RegionView.Member member : view.listMembers(fenced, groupId)) {
      RegionReport report =
          Objects.requireNonNull(view.reports().get(member.node().clientAddress()));
      if (!report.isFenced() || !report.version().covers(view.plan().version())) {
        // The primary tells only the nodes that its own plan lists.
        view.sendPlan(member.getAddress());
        throw new IOException(member.getAddress() + " has not learned of the failover yet");
      }
    }
    RegionView.Member leader = view.findLeader(fenced, groupId).orElse(null);
    if (leader != null) {
      if (abandonedGroupIds.contains(groupId)) {
        throw NodeReplacement.newRefusal(
            "group %d has a leader in the fenced region, and can be read; omit it from --abandon-groups"
                .formatted(groupId));
      }
      leadersByGroupId.put(groupId, leader);
    } else if (!abandonedGroupIds.contains(groupId)
        // If the region was lost before the group took over there, it has acknowledged nothing.
        && 2 * view.listMembers(fenced, groupId, State.STANDBY).size()
            <= fenced.listMembers(groupId).size()) {
      throw new IOException(
          "group %d has no leader in the fenced region; start a majority of its nodes there, or, if their disks are lost, give up what it has not shipped with --abandon-groups %d"
              .formatted(groupId, groupId));
    }
  }

  private void connectToLeaders() throws IOException {
    ClusterRecords records = new ClusterRecords(client.newAdminClient(), view.connector());
    records.setFailoverGroupIds(
        view.plan().sharedPrefixes().stream()
            .map(RegionPlan.SharedPrefix::groupId)
            .collect(Collectors.toSet()));
    Map<Integer, LogFork> forksByGroupId = new HashMap<>();
    for (Map.Entry<Integer, RegionView.Member> leader : leadersByGroupId.entrySet()) {
      int groupId = leader.getKey();
      groups.add(
          ExcludedGroup.connectToLeader(
              view.connector(), List.of(leader.getValue().getAddress()), groupId));
      GroupContents contents = groups.getLast().getContents();
      findFork(groupId, contents.recordIds(), records)
          .ifPresent(
              fork -> {
                forksByGroupId.put(groupId, fork);
                records.addFencedLog(
                    groupId, contents.recordIds(), contents.ownershipVersion(), fork);
              });
    }
    long metadataVersion = readUnshippedEntries(records, forksByGroupId);
    for (ExcludedGroup group : groups) {
      LogFork fork = forksByGroupId.get(group.getGroupId());
      GroupAdoption.SharedState shared =
          new GroupAdoption.SharedState(
              fork == null ? 0 : fork.sharedEndPosition(),
              metadataVersion,
              abandonedGroupIds::contains);
      adoptions.add(new GroupAdoption(group, client, view.connector(), records, shared));
    }
  }

  /** Returns nothing if the standby had no copy; each region may have a group with that id. */
  private Optional<LogFork> findFork(int groupId, RecordIdRanges fenced, ClusterRecords records) {
    RecordIdRanges cluster = records.findRanges(groupId);
    List<Long> termPositions =
        view.listMembers(view.plan().getPrimary(), groupId).stream()
            .map(member -> member.replica().forkPosition())
            .toList();
    return view.plan().sharedPrefixes().stream()
        .filter(prefix -> prefix.groupId() == groupId)
        .map(RegionPlan.SharedPrefix::endPosition)
        .findFirst()
        .map(
            shippedPosition ->
                cluster == null
                    ? LogFork.ofEntry(shippedPosition)
                    : LogFork.findFork(fenced, cluster, shippedPosition, termPositions));
  }

  /** Returns a metadata version that both regions have had, or -1. */
  private long readUnshippedEntries(ClusterRecords records, Map<Integer, LogFork> forksByGroupId)
      throws IOException {
    replay = new DecisionReplay(view.clusterId(), client.newAdminClient(), records);
    long sharedVersion = -1;
    for (ExcludedGroup group : groups) {
      int groupId = group.getGroupId();
      LogFork fork = forksByGroupId.getOrDefault(groupId, LogFork.ofEntry(0));
      DecisionReplay.LogSummary summary = replay.readLog(group, fork);
      if (!summary.isComplete()) {
        uncheckedGroupIds.add(groupId);
      } else {
        sharedVersion =
            Math.max(
                sharedVersion,
                summary.metadataVersion() < 0
                    ? group.getContents().metadataVersion()
                    : summary.metadataVersion());
      }
    }
    return sharedVersion;
  }

  /** Returns the open transactions that only the fenced region has; the operator decides them. */
  public List<GroupAdoption.UndecidedTransaction> listTransactions() {
    return adoptions.stream().flatMap(adoption -> adoption.listTransactions().stream()).toList();
  }

  /** Returns once the new primary has acknowledged everything. */
  public Result deliverUnshippedData(
      Set<String> committedIds, Set<String> rolledBackIds, GroupAdoption.HandleListener listener)
      throws IOException {
    for (GroupAdoption adoption : adoptions) {
      adoption.selectRanges();
    }
    GroupAdoption.checkDecisions(listTransactions(), committedIds, rolledBackIds);
    DecisionReplay decisions = Objects.requireNonNull(replay);
    try (Producer producer = client.newProducer()) {
      decisions.replayDecisions(producer);
    }
    List<GroupAdoption.Omission> omissions = new ArrayList<>();
    long messageCount = 0;
    long timerCount = 0;
    List<String> createdTopics = new ArrayList<>();
    Set<GroupAdoption.TopicKey> keys = new LinkedHashSet<>();
    for (GroupAdoption adoption : adoptions) {
      adoption.setKeyListener(keys::add);
      adoption.setVisibleRecordListener(decisions::recordVisibleMessage);
      GroupAdoption.Result result =
          adoption.adoptGroup(
              selectOwnIds(adoption, committedIds),
              selectOwnIds(adoption, rolledBackIds),
              listener);
      messageCount += result.messageCount();
      timerCount += result.timerCount();
      createdTopics.addAll(result.createdTopics());
      omissions.addAll(result.omissions());
    }
    List<Conflict> conflicts;
    try (Producer producer = client.newProducer()) {
      conflicts = decisions.replayLateCancellations(producer);
    }
    return new Result(
        messageCount,
        timerCount,
        createdTopics,
        List.copyOf(keys),
        conflicts,
        uncheckedGroupIds,
        List.copyOf(abandonedGroupIds),
        omissions);
  }

  private static Set<String> selectOwnIds(GroupAdoption adoption, Set<String> ids) {
    return adoption.listTransactions().stream()
        .map(GroupAdoption.UndecidedTransaction::transactionId)
        .filter(ids::contains)
        .collect(Collectors.toSet());
  }

  /** Makes the fenced nodes set their replicas aside, and copy the primary's. */
  public void endFence() throws IOException {
    standby.endFence(view);
  }

  @Override
  public void close() throws IOException {
    for (ExcludedGroup group : groups) {
      group.close();
    }
  }
}
