package io.pomelo.raft.rollback;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.Voter;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Recognizes a node that a promotion has given up, and that runs on its old data beside its
 * replacement. It cannot report that itself, because the topology no longer has its address.
 */
public final class SupersededNodeDetector {
  /** Such a node campaigns all the time. It is reported for this long after its last request. */
  private static final long REPORT_LIFETIME_MS = 3000;

  private final ReplicaContext context;
  private final PersistentState persistentState;
  private final GroupView group;
  private final Map<Integer, Long> requestTimesMsByNodeId = new TreeMap<>();

  public SupersededNodeDetector(
      ReplicaContext context, PersistentState persistentState, GroupView group) {
    this.context = context;
    this.persistentState = persistentState;
    this.group = group;
  }

  /**
   * Returns whether a candidate is superseded, and records it for {@link #describeNodes}. A replica
   * that knows no leader cannot tell: an operator may have chosen that log after all.
   */
  public boolean checkCandidate(MessageHeader sender, VoteRequest request) {
    Membership membership = group.getMembership();
    boolean isSuperseded =
        group.getLeaderId() != GroupView.NO_NODE
            && RestoreGeneration.getGeneration(request.last().term())
                < RestoreGeneration.getGeneration(persistentState.getTerm())
            && membership.getVoterIds().contains(sender.nodeId())
            && !membership.voters().contains(new Voter(sender.nodeId(), sender.directoryId()));
    if (isSuperseded && group.isLocalLeader()) {
      requestTimesMsByNodeId.put(sender.nodeId(), context.getTimeMs());
    }
    return isSuperseded;
  }

  public List<String> describeNodes() {
    return requestTimesMsByNodeId.entrySet().stream()
        .filter(entry -> context.getTimeMs() - entry.getValue() < REPORT_LIFETIME_MS)
        .map(
            entry ->
                "hears a second process of node "
                    + entry.getKey()
                    + ", which runs on data from before a promotion or restore, and may have messages that the group lacks. Stop it at that node's former address; this replica's log is intact")
        .toList();
  }
}
