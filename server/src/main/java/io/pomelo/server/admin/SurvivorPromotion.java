package io.pomelo.server.admin;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.Voter;
import io.pomelo.raft.export.LogDescription;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.server.support.Retries;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Restarts groups that have lost their majority for good, each from the newest log among its
 * running nodes. Those nodes become the voters, even empty ones, so a message is still acknowledged
 * only when it is on two disks.
 */
public final class SurvivorPromotion {
  private static final Duration STEP_DOWN_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration REPLICA_START_TIMEOUT = Duration.ofSeconds(30);

  /**
   * The replica from which one group continues.
   *
   * @param missingCommit see {@link LogDescription}
   */
  public record Survivor(int groupId, int nodeId, Instant lastEntryTime, String missingCommit) {
    public String describeLoss() {
      return "Node %d has the newest log of %s, whose last entry is from %s. %s%s"
          .formatted(
              nodeId,
              ClusterView.describeGroup(groupId),
              lastEntryTime,
              groupId == ClusterView.CONTROLLER
                  ? "Later changes to topics, groups and credentials are lost, unless a broker group has them."
                  : "Messages, transaction decisions and timers that were acknowledged later are lost, and messages that were consumed later are delivered again.",
              missingCommit.isEmpty()
                  ? " No witness knows of a later commit."
                  : " There were later commits: it " + missingCommit + ".");
    }
  }

  private final ClusterView view;
  private final List<Survivor> survivors = new ArrayList<>();

  private SurvivorPromotion(ClusterView view) {
    this.view = view;
  }

  static String getAdvice(int groupId) {
    return "start its other nodes, or if their data is gone for good, run 'pomelo cluster promote-survivor "
        + (groupId == ClusterView.CONTROLLER ? "--controller'" : "--group " + groupId + "'");
  }

  /**
   * Selects the survivors, and changes nothing.
   *
   * @param groupIds none for all groups without a leader
   * @param newAddresses those of empty nodes that replace lost ones on other hosts
   */
  public static SurvivorPromotion preparePromotion(
      ClusterView initialView, List<Integer> groupIds, List<HostPort> newAddresses)
      throws IOException {
    ClusterView view =
        awaitElections(initialView, groupIds.isEmpty() ? initialView.listRaftGroupIds() : groupIds);
    SurvivorPromotion promotion = new SurvivorPromotion(addReplacements(view, newAddresses));
    List<Integer> selectedIds =
        groupIds.isEmpty()
            ? view.listRaftGroupIds().stream().filter(id -> !view.isLeaderKnown(id)).toList()
            : groupIds;
    checkArgument(!selectedIds.isEmpty(), "every group and the controller have a leader");
    for (int groupId : selectedIds) {
      promotion.survivors.add(promotion.selectSurvivor(groupId));
    }
    return promotion;
  }

  public List<Survivor> getSurvivors() {
    return survivors;
  }

  /**
   * Returns the promoted survivors when each group serves again, which needs a second copy of its
   * data. The result omits a group that has elected a leader since {@link #preparePromotion}.
   */
  public List<Survivor> promoteSurvivors(Duration timeout) throws IOException {
    ConcurrentTasks.runForEach(
        view.reports().keySet(),
        nodeId -> view.createClient(view.getNode(nodeId)).sendPlan(view.plan()));
    List<Survivor> promotedSurvivors = new ArrayList<>();
    for (Survivor survivor : survivors) {
      if (tryForceMembership(survivor)) {
        promotedSurvivors.add(survivor);
      }
    }
    for (Survivor survivor : promotedSurvivors) {
      int groupId = survivor.groupId();
      Retries.runWithRetries(
          REPLICA_START_TIMEOUT,
          () -> {
            if (!view.fetchGroup(groupId).isLeaderKnown(groupId)) {
              throw new IOException(
                  "the nodes of "
                      + ClusterView.describeGroup(groupId)
                      + " have not elected node "
                      + survivor.nodeId()
                      + "; check their peer ports, and repeat the command");
            }
          });
      Retries.runWithRetries(timeout, () -> view.fetchGroup(groupId).getLeader(groupId));
    }
    ConfirmationWait.awaitNodes(
        view.connector(),
        survivors.stream()
            .map(survivor -> HostPort.parse(view.getNode(survivor.nodeId()).clientAddress()))
            .toList());
    return promotedSurvivors;
  }

  /** Returns false if the survivor refuses, and its group has a leader. */
  private boolean tryForceMembership(Survivor survivor) throws IOException {
    int groupId = survivor.groupId();
    try (RemoteReplica replica =
        new RemoteReplica(view, groupId, view.getNode(survivor.nodeId()))) {
      // A survivor that was elected just before the outage has never served, and so reports no
      // leader. It accepts a promotion only after it has stepped down.
      Membership membership = createMembership(groupId, survivor.nodeId());
      Retries.runWithRetries(STEP_DOWN_TIMEOUT, () -> replica.forceMembership(membership));
      return true;
    } catch (IOException e) {
      // Restored replicas report no votes, but can elect a leader unanimously.
      if (view.fetchGroup(groupId).findLeader(groupId).isEmpty()) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Waits up to {@link #ELECTION_TIMEOUT} until exactly the groups with a voting majority have a
   * leader. One that has just restarted is about to elect a leader, and one that has just lost its
   * majority still reports a leader for an election timeout.
   */
  private static ClusterView awaitElections(ClusterView view, List<Integer> groupIds) {
    AtomicReference<ClusterView> latestView = new AtomicReference<>(view);
    try {
      Retries.runWithRetries(
          ELECTION_TIMEOUT,
          () -> {
            ClusterView current = latestView.get();
            if (groupIds.stream()
                .anyMatch(id -> current.isLeaderKnown(id) != current.hasVotingMajority(id))) {
              latestView.set(current.fetchAllGroups());
              throw new IOException("an election or a step-down is pending");
            }
          });
    } catch (IOException ignored) {
      // Either the voters cannot elect a leader, so that only a promotion can restart their group,
      // or the leader has a majority that includes a replaced node.
    }
    return latestView.get();
  }

  private static ClusterView addReplacements(ClusterView view, List<HostPort> addresses)
      throws IOException {
    List<NodeMetadata> movedNodes = new ArrayList<>();
    Map<Integer, NodeHealth> reports = new HashMap<>(view.reports());
    for (HostPort address : addresses) {
      NodeHealth report = view.connector().createClient(address).fetchHealth();
      NodeMetadata node = report.status().node().toMetadata();
      NodeMetadata oldNode = view.getNode(node.nodeId());
      if (!node.equals(oldNode)) {
        checkArgument(
            node.groupId() == oldNode.groupId(),
            "%s has group-id %d; expected %d"
                .formatted(address, node.groupId(), oldNode.groupId()));
        NodeReplacement.checkAddressChange(view, report.status());
        movedNodes.add(node);
        reports.put(node.nodeId(), report);
      }
    }
    return movedNodes.isEmpty()
        ? view
        : new ClusterView(
            view.connector(),
            view.plan().relocateNodes(movedNodes, System.currentTimeMillis()),
            reports);
  }

  private Survivor selectSurvivor(int groupId) throws IOException {
    String name = ClusterView.describeGroup(groupId);
    checkArgument(view.listRaftGroupIds().contains(groupId), "the cluster has no " + name);
    checkArgument(
        !view.isLeaderKnown(groupId),
        name + " has a leader; 'pomelo cluster replace-node' replaces one lost node");
    Map<NodeMetadata, LogDescription> logs = new LinkedHashMap<>();
    for (NodeMetadata member :
        Stream.concat(view.listMembers(groupId).stream(), listReplacedNodes(groupId).stream())
            .toList()) {
      if (view.findReplica(groupId, member).isPresent()) {
        try (RemoteReplica replica = new RemoteReplica(view, groupId, member)) {
          logs.put(member, replica.describeLog());
        }
      }
    }
    logs.values().removeIf(log -> !log.isIntact() || log.last().index() == 0);
    checkArgument(
        !logs.isEmpty(),
        "no running node of "
            + name
            + " has an intact log; start one, or run 'pomelo cluster restore'");
    Map.Entry<NodeMetadata, LogDescription> newest =
        Collections.max(
            logs.entrySet(),
            Comparator.comparing(
                entry -> entry.getValue().getLastReplicatedPoint(),
                Comparator.comparingLong(LogPoint::term).thenComparingLong(LogPoint::index)));
    Membership membership = createMembership(groupId, newest.getKey().nodeId());
    checkArgument(
        membership.voters().size() > 1,
        name
            + " needs a second running node; start one of the nodes "
            + membership.learnerIds()
            + ", on an empty data directory if its own is lost");
    // Without a leader, the survivor may not have applied the command that raised its version.
    int survivorVersion = view.getVersion(newest.getKey()).maxFormatVersion();
    for (Voter voter : membership.voters()) {
      checkArgument(
          view.getVersion(view.getNode(voter.nodeId())).maxFormatVersion() >= survivorVersion,
          "the log of node %d may use format version %d, which node %d lacks; upgrade that node first"
              .formatted(newest.getKey().nodeId(), survivorVersion, voter.nodeId()));
    }
    try (RemoteReplica replica = new RemoteReplica(view, groupId, newest.getKey())) {
      return new Survivor(
          groupId,
          newest.getKey().nodeId(),
          readLastEntryTime(replica, newest.getValue().recent()),
          newest.getValue().missingCommit());
    }
  }

  private static Instant readLastEntryTime(RemoteReplica replica, LogPoint start)
      throws IOException {
    long timestampMs = 0;
    LogPoint point = start;
    for (ByteBuf entries = replica.readLog(point);
        entries.isReadable();
        entries = replica.readLog(point)) {
      for (int offset = 0;
          offset < entries.writerIndex();
          offset += LogEntry.getSize(entries, offset)) {
        point = LogEntry.getPoint(entries, offset);
        timestampMs = LogEntry.getTimestampMs(entries, offset);
      }
    }
    return Instant.ofEpochMilli(timestampMs);
  }

  /**
   * Returns the running nodes that the topology has replaced, but that still hold the group's log.
   * Each voter of the controller stays listed until it has left.
   */
  private List<NodeMetadata> listReplacedNodes(int groupId) {
    return view.plan().topology().nodes().stream()
        .filter(node -> groupId != ClusterView.CONTROLLER && node.groupId() != groupId)
        .filter(node -> view.findReplica(groupId, node).isPresent())
        .toList();
  }

  /**
   * A replaced node votes only as the survivor or as the second copy. It leaves again once the
   * members have caught up.
   */
  private Membership createMembership(int groupId, int survivorId) {
    List<Voter> voters = new ArrayList<>();
    List<Integer> learnerIds = new ArrayList<>();
    for (NodeMetadata member : view.listMembers(groupId)) {
      if (view.reports().containsKey(member.nodeId())) {
        voters.add(createVoter(member));
      } else {
        learnerIds.add(member.nodeId());
      }
    }
    List<NodeMetadata> replacedNodes = listReplacedNodes(groupId);
    replacedNodes.stream()
        .filter(node -> node.nodeId() == survivorId)
        .forEach(node -> voters.add(createVoter(node)));
    if (voters.size() == 1) {
      replacedNodes.stream()
          .filter(node -> node.nodeId() != survivorId && !view.isDiverged(groupId, node))
          .findFirst()
          .ifPresent(node -> voters.add(createVoter(node)));
    }
    return new Membership(voters, learnerIds);
  }

  private Voter createVoter(NodeMetadata node) {
    NodeHealth report = Objects.requireNonNull(view.reports().get(node.nodeId()));
    return new Voter(node.nodeId(), report.status().node().directoryId());
  }

  private static void checkArgument(boolean condition, String reason) {
    if (!condition) {
      throw NodeReplacement.newRefusal(reason);
    }
  }
}
