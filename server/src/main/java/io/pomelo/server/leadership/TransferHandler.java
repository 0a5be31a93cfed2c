package io.pomelo.server.leadership;

import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.Request;
import io.pomelo.raft.Replica;

/** Serves TRANSFER_LEADERSHIP for one replica. */
public final class TransferHandler {
  private TransferHandler() {}

  /**
   * Answers {@code request}, now or at a later poll. Returns whether the target is the replica
   * itself.
   */
  public static boolean handleRequest(Request request, Replica<?> replica, int targetNodeId) {
    if (!replica.isLeader()) {
      request.sendError(
          ErrorCode.NOT_LEADER, replica.getLog().getLeaderId(), "the node does not lead");
      return false;
    }
    if (targetNodeId == replica.getLog().getLeaderId()) {
      request.sendResponse(Encodable.EMPTY);
      return true;
    }
    if (!replica.getLeadership().isFollowerReadyToLead(targetNodeId)) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "node "
              + targetNodeId
              + " is not a current voter with a usable disk; see 'pomelo cluster health'");
    }
    replica.transferLeadership(
        targetNodeId,
        isTransferred -> {
          if (isTransferred) {
            request.sendResponse(Encodable.EMPTY);
          } else {
            request.sendError(
                ErrorCode.REPLICA_UNAVAILABLE,
                "node " + targetNodeId + " did not win the election");
          }
        });
    return false;
  }
}
