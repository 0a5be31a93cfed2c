package io.pomelo.raft.election;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.config.Voter;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.message.VoteResponse;
import io.pomelo.raft.rollback.WitnessedCommits;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.RoleState;
import io.pomelo.raft.state.RoleTransitions;
import io.pomelo.storage.log.CommitLog;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * One round of an election. A pre-vote round changes no durable state, so a node that cannot win
 * never raises the group's term.
 */
public final class Candidate implements RoleState {
  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final PeerMessenger messenger;
  private final RoleTransitions roles;
  private final WitnessedCommits witnessedCommits;
  private final ElectionBackoff backoff;
  private final boolean isPreVote;

  /** The voters that have granted their vote, each with its restore id. */
  private final Map<Voter, Long> grants = new HashMap<>();

  private long deadlineMs;
  private long nextRequestTimeMs;
  private boolean wasRefused;

  public Candidate(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      PeerMessenger messenger,
      RoleTransitions roles,
      WitnessedCommits witnessedCommits,
      ElectionBackoff backoff,
      boolean isPreVote) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.messenger = messenger;
    this.roles = roles;
    this.witnessedCommits = witnessedCommits;
    this.backoff = backoff;
    this.isPreVote = isPreVote;
    deadlineMs = computeDeadlineMs(RaftTimeouts.drawElectionMs(context.environment().random()));
    grants.put(context.identity().toVoter(), persistentState.getRestoreId());
  }

  private long computeDeadlineMs(long timeoutMs) {
    return context.getTimeMs() + (isPreVote ? timeoutMs : backoff.scaleRoundMs(timeoutMs));
  }

  boolean isPreVote() {
    return isPreVote;
  }

  public void handleResponse(MessageHeader sender, VoteResponse response) {
    if (response.isPreVote() != isPreVote) {
      return;
    }
    if (response.isGranted()) {
      grants.put(new Voter(sender.nodeId(), sender.directoryId()), sender.restoreId());
      if (!isPreVote) {
        group.getLeaseRenewals().recordAges(response.leaseAges());
      }
    } else if (!isPreVote) {
      // The vote is probably split, and waiting for the full timeout would prolong the outage.
      long retryMs = 2 * RaftTimeouts.drawRetryMs(context.environment().random());
      deadlineMs = Math.min(deadlineMs, context.getTimeMs() + backoff.scaleRefusalMs(retryMs));
      wasRefused = true;
    }
  }

  @Override
  public void poll() {
    if (!persistentState.isVoteDurable()) {
      // The round begins when the node's own vote is durable, however slow its disk is.
      deadlineMs = Math.max(deadlineMs, computeDeadlineMs(RaftTimeouts.MIN_ELECTION_MS));
    } else if (isUnanimous() || hasMajority()) {
      winRound();
    } else if (context.getTimeMs() >= deadlineMs) {
      abandonRound();
    } else if (context.getTimeMs() >= nextRequestTimeMs) {
      sendRequests();
    }
  }

  private void abandonRound() {
    if (!isPreVote) {
      backoff.recordTimeout(wasRefused);
    }
    roles.becomeFollower(GroupView.NO_NODE);
  }

  /** An election that only unanimity wins may follow a loss, so it begins a restore generation. */
  private void winRound() {
    if (!hasMajority()
        && (isPreVote || !RestoreGeneration.isFirstValue(persistentState.getTerm()))) {
      roles.startElection(persistentState.computeRestoreTerm(context.environment().clock()));
    } else if (isPreVote) {
      roles.startElection(persistentState.getTerm() + 1);
    } else {
      Set<Long> verifiedRestoreIds = isUnanimous() ? Set.copyOf(grants.values()) : Set.of();
      adoptReplacedDirectories();
      roles.becomeLeader(verifiedRestoreIds);
    }
  }

  /** If most nodes have voted from other directories, the listed ones could commit nothing. */
  private void adoptReplacedDirectories() {
    Membership membership = group.getMembership();
    if (membership.computeMajorityValue(voter -> grants.containsKey(voter) ? 1 : 0) == 0) {
      group.setMembership(
          new Membership(
              membership.voters().stream().map(this::findAssignment).toList(),
              membership.learnerIds(),
              membership.replacement()));
    }
  }

  private Voter findAssignment(Voter voter) {
    return grants.containsKey(voter)
        ? voter
        : grants.keySet().stream()
            .filter(grant -> grant.nodeId() == voter.nodeId())
            .findFirst()
            .orElseThrow();
  }

  /** A restored voter may have forgotten entries, so its vote is not part of a majority. */
  private boolean hasMajority() {
    return !witnessedCommits.isMissingFrom(log.getLast())
        && group
                .getMembership()
                .computeMajorityValue(
                    voter -> Objects.equals(grants.get(voter), MessageHeader.NOT_RESTORED) ? 1 : 0)
            == 1;
  }

  /** If every voter agrees, no newer log exists, so restored voters count too. */
  private boolean isUnanimous() {
    // A discarded replica votes for its node, whichever directory the request has named.
    return group.getMembership().voters().stream()
        .allMatch(
            voter -> grants.keySet().stream().anyMatch(grant -> grant.nodeId() == voter.nodeId()));
  }

  private void sendRequests() {
    nextRequestTimeMs = context.getTimeMs() + RaftTimeouts.HEARTBEAT_INTERVAL_MS;
    for (Voter voter : group.getMembership().voters()) {
      if (!grants.containsKey(voter)) {
        messenger.sendMessage(
            voter.nodeId(), new VoteRequest(isPreVote, voter.directoryId(), log.getLast()));
      }
    }
  }
}
