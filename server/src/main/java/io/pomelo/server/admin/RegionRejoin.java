package io.pomelo.server.admin;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.protocol.region.ReplicaReport;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Delivers what a fenced region acknowledged and did not ship, and then makes it the standby. The
 * region is only read until the end, so an interrupted rejoin can be repeated, which causes
 * duplicates.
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
   */
  public record Result(
      long messageCount,
      long timerCount,
      List<String> createdTopics,
      List<GroupAdoption.TopicKey> reorderedKeys,
      List<Conflict> conflicts,
      List<Integer> uncheckedGroupIds) {}

  /** The first position and record id that the regions may not share; 0 if that is unknown. */
  private record Fork(long position, long recordId) {
    static final Fork UNKNOWN = new Fork(0, 0);
  }

  private final StandbyAdmin standby;
  private final RegionView view;
  private final PomeloClient client;
  private final Map<Integer, RegionView.Member> leadersByGroupId = new TreeMap<>();
  private final Map<Integer, Fork> forksByGroupId = new HashMap<>();
  private final List<GroupAdoption> adoptions = new ArrayList<>();

  private RegionRejoin(StandbyAdmin standby, RegionView view, PomeloClient client)
      throws IOException {
    this.standby = standby;
    this.view = view;
    this.client = client;
    view.checkServing();
    for (int groupId : RegionView.listGroupIds(view.plan().getStandby())) {
      locateGroup(groupId);
    }
  }

  /** Connects to the leaders of the fenced region, and changes nothing. */
  public static RegionRejoin prepareRejoin(StandbyAdmin standby, PomeloClient client)
      throws IOException {
    if (!standby.fetchView().plan().isStandbyFenced()) {
      throw NodeReplacement.newRefusal("no region is fenced, so there is nothing to rejoin");
    }
    List<RegionRejoin> located = new ArrayList<>();
    Retries.runWithRetries(
        LEADER_TIMEOUT, () -> located.add(new RegionRejoin(standby, standby.fetchView(), client)));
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
      leadersByGroupId.put(groupId, leader);
      forksByGroupId.put(groupId, findFork(groupId, leader.replica()));
    } else if (2 * view.listMembers(fenced, groupId, State.STANDBY).size()
        > fenced.listMembers(groupId).size()) {
      // The region was lost before this group took over there, so it has acknowledged nothing.
      forksByGroupId.put(groupId, new Fork(Long.MAX_VALUE, Long.MAX_VALUE));
    } else {
      throw new IOException(
          "group %d has no leader in the fenced region; start a majority of its nodes there"
              .formatted(groupId));
    }
  }

  /** Whichever region continued first has the lower end of the entries below the fence's term. */
  private Fork findFork(int groupId, ReplicaReport fenced) {
    ReplicaReport lower =
        view.findLeader(view.plan().getPrimary(), groupId)
            .map(RegionView.Member::replica)
            .map(primary -> primary.forkPosition() < fenced.forkPosition() ? primary : fenced)
            .orElse(fenced);
    return lower.forkPosition() < 0
        ? Fork.UNKNOWN
        : new Fork(lower.forkPosition(), lower.forkRecordId());
  }

  private void connectToLeaders() throws IOException {
    for (Map.Entry<Integer, RegionView.Member> leader : leadersByGroupId.entrySet()) {
      adoptions.add(
          GroupAdoption.prepareFencedAdoption(
              view.connector(),
              leader.getValue().getAddress(),
              leader.getKey(),
              client,
              record -> isUnshipped(record, leader.getKey())));
    }
  }

  /**
   * A record that has moved counts by the id that its first group gave it. If that group was
   * removed before the failover, it counts by its copy in the group {@code ownerGroupId}.
   */
  private boolean isUnshipped(ExcludedGroup.StoredRecord record, int ownerGroupId) {
    Fork originFork = forksByGroupId.get(record.id().groupId());
    return originFork != null
        ? record.id().position() >= originFork.recordId()
        : record.found().position()
            >= Objects.requireNonNull(forksByGroupId.get(ownerGroupId)).recordId();
  }

  /** Returns the open transactions that only the fenced region has; the operator decides them. */
  public List<GroupAdoption.UndecidedTransaction> listTransactions() {
    return adoptions.stream().flatMap(adoption -> adoption.listTransactions().stream()).toList();
  }

  /** Returns once the new primary has acknowledged everything. */
  public Result deliverUnshippedData(
      Set<String> committedIds, Set<String> rolledBackIds, GroupAdoption.HandleListener listener)
      throws IOException {
    GroupAdoption.checkDecisions(listTransactions(), committedIds, rolledBackIds);
    List<Integer> uncheckedGroupIds = new ArrayList<>();
    List<Conflict> conflicts = replayDecisions(uncheckedGroupIds);
    long messageCount = 0;
    long timerCount = 0;
    List<String> createdTopics = new ArrayList<>();
    Set<GroupAdoption.TopicKey> keys = new LinkedHashSet<>();
    for (GroupAdoption adoption : adoptions) {
      adoption.setKeyListener(keys::add);
      GroupAdoption.Result result =
          adoption.adoptGroup(
              selectOwnIds(adoption, committedIds),
              selectOwnIds(adoption, rolledBackIds),
              listener);
      messageCount += result.messageCount();
      timerCount += result.timerCount();
      createdTopics.addAll(result.createdTopics());
    }
    return new Result(
        messageCount, timerCount, createdTopics, List.copyOf(keys), conflicts, uncheckedGroupIds);
  }

  private static Set<String> selectOwnIds(GroupAdoption adoption, Set<String> ids) {
    return adoption.listTransactions().stream()
        .map(GroupAdoption.UndecidedTransaction::transactionId)
        .filter(ids::contains)
        .collect(Collectors.toSet());
  }

  private List<Conflict> replayDecisions(List<Integer> uncheckedGroupIds) throws IOException {
    try (Producer producer = client.newProducer()) {
      DecisionReplay replay =
          new DecisionReplay(view.clusterId(), client.newAdminClient(), producer);
      for (Map.Entry<Integer, RegionView.Member> leader : leadersByGroupId.entrySet()) {
        int groupId = leader.getKey();
        long forkPosition = Objects.requireNonNull(forksByGroupId.get(groupId)).position();
        NodeClient node = view.connector().createClient(leader.getValue().getAddress());
        if (forkPosition == 0 || !replay.replayGroup(node, groupId, forkPosition)) {
          uncheckedGroupIds.add(groupId);
        }
      }
      return replay.listConflicts();
    }
  }

  /** Makes the fenced nodes set their replicas aside, and copy the primary's. */
  public void endFence() throws IOException {
    standby.endFence(view);
  }

  @Override
  public void close() throws IOException {
    for (GroupAdoption adoption : adoptions) {
      adoption.close();
    }
  }
}
