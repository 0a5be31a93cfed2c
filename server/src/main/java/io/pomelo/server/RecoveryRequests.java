package io.pomelo.server;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.Request;
import io.pomelo.raft.Replica;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.export.ReadCheckpointRequest;
import io.pomelo.raft.export.ReadLogRequest;
import io.pomelo.raft.export.ReplicaExport;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;

/**
 * Serves the requests of backups and promotions. Each starts with a flag that selects the
 * controller.
 */
final class RecoveryRequests {
  private RecoveryRequests() {}

  static void handleRequest(Request request, ByteBuf body, NodeReplicas replicas) {
    Replica<?> replica =
        request.decodeBody(body, ByteBuf::readBoolean)
            ? replicas
                .findControllerReplica()
                .orElseThrow(
                    () ->
                        new PomeloException(
                            ErrorCode.REPLICA_UNAVAILABLE, "the node hosts no controller replica"))
            : replicas.getBrokerReplica();
    ReplicaExport export = replica.getExport();
    switch (request.type()) {
      case DESCRIBE_LOG -> request.sendResponse(replica.describeLog());
      case READ_LOG ->
          export.readLog(request.decodeBody(body, ReadLogRequest::decode), new Responder(request));
      case DESCRIBE_CHECKPOINT ->
          request.sendResponse(
              export.describeCheckpointPage(request.decodeBody(body, ByteBuf::readInt)));
      case READ_CHECKPOINT ->
          export.readCheckpoint(
              request.decodeBody(body, ReadCheckpointRequest::decode), new Responder(request));
      case PAUSE_APPLY -> {
        replica
            .getApplyPause()
            .beginPause(
                request.decodeBody(body, ByteBuf::readLong),
                request.decodeBody(body, ByteBuf::readInt));
        long commitPosition = replica.getStatus().commitPosition();
        request.sendResponse(target -> target.writeLong(commitPosition));
      }
      case RESUME_APPLY ->
          resumeApply(request, replica, request.decodeBody(body, ByteBuf::readLong));
      case FORCE_MEMBERSHIP ->
          forceMembership(request, replica, request.decodeBody(body, Membership::decode));
      default -> throw new IllegalArgumentException(request.type() + " is no recovery request");
    }
  }

  private static void resumeApply(Request request, Replica<?> replica, long pauseId) {
    replica.getApplyPause().endPause(pauseId);
    // A successor would have acknowledged requests during the pause.
    replica
        .getLog()
        .confirmLeadership(
            isConfirmed -> {
              if (isConfirmed) {
                request.sendResponse(Encodable.EMPTY);
              } else {
                request.sendError(
                    ErrorCode.NOT_LEADER, "the node lost leadership during the pause");
              }
            });
  }

  private static void forceMembership(Request request, Replica<?> replica, Membership membership) {
    // A single voter would acknowledge messages that are on one disk.
    if (membership.voters().size() < 2 || !replica.forceMembership(membership)) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "the replica must be intact, know no leader, and be one of at least two voters in "
              + membership);
    }
    request.sendResponse(Encodable.EMPTY);
  }

  private record Responder(Request request) implements ReadCallback {
    @Override
    public void onRead(ByteBuf content) {
      try {
        request.sendResponse(target -> target.writeBytes(content));
      } finally {
        content.release();
      }
    }

    @Override
    public void onFailure(IOException failure) {
      request.sendError(ErrorCode.STORAGE_FAILURE, String.valueOf(failure.getMessage()));
    }
  }
}
