package io.pomelo.raft;

import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.message.VoteResponse;
import io.pomelo.storage.log.LogPoint;

/** Decides this node's votes and pre-votes, in every role. */
final class VoteHandler {
  /** Stands for a restore id, so that a vote counts only in a unanimous election. */
  private static final long CONDITIONAL_VOTE = -1;

  private final RaftNode node;

  /** The term of a granted vote whose response waits for the disk, or 0. */
  private long unsentVoteTerm;

  private LogPoint unsentVoteCandidatePoint = LogPoint.ORIGIN;

  VoteHandler(RaftNode node) {
    this.node = node;
  }

  /** Handles a request from the node's current term. */
  void handleRequest(int candidateId, VoteRequest request) {
    // The local membership is not consulted: it may predate this node's promotion.
    if (!request.voterDirectoryId().equals(node.identity.directoryId())
        || node.divergenceDetector.isDiverged(candidateId)) {
      return;
    }
    boolean isLogCurrent = !node.getVotingPoint().isNewerThan(request.last());
    int votedFor = node.persistentState.getVotedFor();
    if (request.isPreVote()) {
      boolean isGranted = isLogCurrent && !node.getRoleState().isRefusingPreVotes();
      sendVote(candidateId, request.last(), new VoteResponse(/* isPreVote= */ true, isGranted));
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
      unsentVoteCandidatePoint = request.last();
    } else if (isLogCurrent && votedFor == candidateId) {
      unsentVoteTerm = node.getTerm();
      unsentVoteCandidatePoint = request.last();
    } else {
      node.sendMessage(
          candidateId, new VoteResponse(/* isPreVote= */ false, /* isGranted= */ false));
    }
  }

  void poll() {
    if (unsentVoteTerm != 0 && node.persistentState.isVoteDurable()) {
      if (unsentVoteTerm == node.getTerm()) {
        sendVote(
            node.persistentState.getVotedFor(),
            unsentVoteCandidatePoint,
            new VoteResponse(/* isPreVote= */ false, /* isGranted= */ true));
      }
      unsentVoteTerm = 0;
    }
  }

  private void sendVote(int candidateId, LogPoint candidatePoint, VoteResponse vote) {
    if (node.witnessedCommits.isMissingFrom(candidatePoint) && !node.persistentState.isRestored()) {
      node.sendMessage(candidateId, vote, CONDITIONAL_VOTE);
    } else {
      node.sendMessage(candidateId, vote);
    }
  }
}
