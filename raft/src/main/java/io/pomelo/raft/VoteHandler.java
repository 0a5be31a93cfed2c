package io.pomelo.raft;

import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.message.VoteResponse;

/** Decides this node's votes and pre-votes, in every role. */
final class VoteHandler {
  private final RaftNode node;

  /** The term of a granted vote whose response waits for the disk, or 0. */
  private long unsentVoteTerm;

  VoteHandler(RaftNode node) {
    this.node = node;
  }

  /** Handles a request from the node's current term. */
  void handleRequest(int candidateId, VoteRequest request) {
    // The local membership is not consulted: it may predate this node's promotion.
    if (!request.voterDirectoryId().equals(node.identity.directoryId())) {
      return;
    }
    boolean isLogCurrent = !node.getVotingPoint().isNewerThan(request.last());
    int votedFor = node.persistentState.getVotedFor();
    if (request.isPreVote()) {
      boolean isGranted = isLogCurrent && !node.getRoleState().isRefusingPreVotes();
      node.sendMessage(candidateId, new VoteResponse(/* isPreVote= */ true, isGranted));
      // Two simultaneous pre-votes would both succeed and then split the vote, so one withdraws.
      if (isGranted
          && candidateId < node.identity.nodeId()
          && node.getRoleState() instanceof Candidate candidate
          && candidate.isPreVote()) {
        node.becomeFollower(RaftNode.NO_NODE);
      }
    } else if (isLogCurrent
        && votedFor == RaftNode.NO_NODE
        && node.getRoleState().getLeaderId() == RaftNode.NO_NODE) {
      node.persistentState.setVote(node.getTerm(), candidateId);
      node.becomeFollower(RaftNode.NO_NODE).restartElectionTimer();
      unsentVoteTerm = node.getTerm();
    } else if (isLogCurrent && votedFor == candidateId) {
      unsentVoteTerm = node.getTerm();
    } else {
      node.sendMessage(
          candidateId, new VoteResponse(/* isPreVote= */ false, /* isGranted= */ false));
    }
  }

  void poll() {
    if (unsentVoteTerm != 0 && node.persistentState.isVoteDurable()) {
      if (unsentVoteTerm == node.getTerm()) {
        node.sendMessage(
            node.persistentState.getVotedFor(),
            new VoteResponse(/* isPreVote= */ false, /* isGranted= */ true));
      }
      unsentVoteTerm = 0;
    }
  }
}
