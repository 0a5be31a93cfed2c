package io.pomelo.raft;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.message.VoteResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * One round of an election. A pre-vote round changes no durable state, so a node that cannot win
 * never raises the group's term.
 */
final class Candidate implements RoleState {
  private final RaftNode node;
  private final boolean isPreVote;

  /** The voters that have granted their vote, each with its restore id. */
  private final Map<Voter, Long> grants = new HashMap<>();

  private long deadlineMs;
  private long nextRequestTimeMs;

  Candidate(RaftNode node, boolean isPreVote) {
    this.node = node;
    this.isPreVote = isPreVote;
    deadlineMs = node.getTimeMs() + Timeouts.drawElectionMs(node.environment.random());
    grants.put(node.identity.toVoter(), node.persistentState.getRestoreId());
  }

  boolean isPreVote() {
    return isPreVote;
  }

  void handleResponse(MessageHeader sender, VoteResponse response) {
    if (response.isPreVote() != isPreVote) {
      return;
    }
    if (response.isGranted()) {
      grants.put(new Voter(sender.nodeId(), sender.directoryId()), sender.restoreId());
    } else if (!isPreVote) {
      // The vote is probably split, and waiting for the full timeout would prolong the outage.
      long retryTimeMs = node.getTimeMs() + 2 * Timeouts.drawRetryMs(node.environment.random());
      deadlineMs = Math.min(deadlineMs, retryTimeMs);
    }
  }

  @Override
  public void poll() {
    if (!node.persistentState.isVoteDurable()) {
      // The round begins when the node's own vote is durable, however slow its disk is.
      deadlineMs = Math.max(deadlineMs, node.getTimeMs() + Timeouts.MIN_ELECTION_MS);
    } else if (isUnanimous() || hasMajority()) {
      winRound();
    } else if (node.getTimeMs() >= deadlineMs) {
      node.becomeFollower(RaftNode.NO_NODE);
    } else if (node.getTimeMs() >= nextRequestTimeMs) {
      sendRequests();
    }
  }

  /** An election that only unanimity wins may follow a loss, so it begins a restore generation. */
  private void winRound() {
    if (!hasMajority() && (isPreVote || !RestoreGeneration.isFirstValue(node.getTerm()))) {
      node.startElection(node.computeRestoreTerm());
    } else if (isPreVote) {
      node.startElection();
    } else {
      node.becomeLeader(isUnanimous() ? Set.copyOf(grants.values()) : Set.of());
    }
  }

  /** A restored voter may have forgotten entries, so its vote is not part of a majority. */
  private boolean hasMajority() {
    return !node.witnessedCommits.isMissingFrom(node.log.getLast())
        && node.getMembership()
                .computeMajorityValue(
                    voter -> Objects.equals(grants.get(voter), MessageHeader.NOT_RESTORED) ? 1 : 0)
            == 1;
  }

  /** If every voter agrees, no newer log exists, so restored voters count too. */
  private boolean isUnanimous() {
    return grants.keySet().containsAll(node.getMembership().voters());
  }

  private void sendRequests() {
    nextRequestTimeMs = node.getTimeMs() + Timeouts.HEARTBEAT_INTERVAL_MS;
    for (Voter voter : node.getMembership().voters()) {
      if (!grants.containsKey(voter)) {
        node.sendMessage(
            voter.nodeId(), new VoteRequest(isPreVote, voter.directoryId(), node.log.getLast()));
      }
    }
  }
}
