package io.pomelo.raft.machine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.Request;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Proposes commands, and keeps each client request until its command is applied. */
public final class Proposer {
  /** Bounds memory whatever clients send. It is far above the limit of sends, which stop first. */
  private static final long MAX_UNAPPLIED_BYTES = 128L << 20;

  private record PendingRequest(long position, Request request) {}

  private final ReplicatedLog log;
  private final ArrayDeque<PendingRequest> pendingRequests = new ArrayDeque<>();
  private final ByteBuf encodingBuffer = Unpooled.buffer();

  public Proposer(ReplicatedLog log) {
    this.log = log;
  }

  /** Returns true on the leader; otherwise redirects {@code request} and returns false. */
  public boolean checkLeadership(Request request) {
    if (log.isLeader()) {
      return true;
    }
    int leaderId = log.getLeaderId();
    request.sendError(
        ErrorCode.NOT_LEADER,
        leaderId,
        leaderId == ErrorResponse.NO_LEADER
            ? "the group has no leader: an election is running or a majority is unreachable"
            : "node " + leaderId + " leads the group");
    return false;
  }

  /** Proposes a command of the leader's own, and returns its position. */
  public long proposeCommand(int commandType, Encodable body) {
    return log.propose(commandType, encodeBody(body));
  }

  /**
   * Proposes a command for {@code request}, or redirects the request if this is not the leader.
   *
   * @throws PomeloException if the command or the backlog of commands is too large
   */
  public void proposeRequest(Request request, int commandType, ByteBuf body) {
    Limits.checkLimit("request size", body.readableBytes(), Limits.MAX_COMMAND_BYTES, "bytes");
    if (!checkLeadership(request)) {
      return;
    }
    if (log.getUnappliedBytes() > MAX_UNAPPLIED_BYTES) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the leader has "
              + log.getUnappliedBytes()
              + " bytes of unapplied requests, above its limit of "
              + MAX_UNAPPLIED_BYTES);
    }
    pendingRequests.add(new PendingRequest(log.propose(commandType, body), request));
  }

  public void proposeRequest(Request request, int commandType, Encodable body) {
    proposeRequest(request, commandType, encodeBody(body));
  }

  /** Returns the request for the command being applied at {@code position}, if this node has it. */
  public @Nullable Request findRequest(long position) {
    PendingRequest oldest = pendingRequests.peek();
    return oldest != null && oldest.position() == position ? oldest.request() : null;
  }

  /** Like {@link #findRequest}, and removes the request. Call it for every applied command. */
  public @Nullable Request takeRequest(long position) {
    return findRequest(position) == null ? null : pendingRequests.remove().request();
  }

  /** Answers all pending requests when leadership is lost; the next leader may reuse positions. */
  public void failPendingRequests() {
    while (!pendingRequests.isEmpty()) {
      pendingRequests
          .remove()
          .request()
          .sendError(
              ErrorCode.LEADERSHIP_LOST,
              log.getLeaderId(),
              "the node lost leadership before a majority confirmed the request");
    }
  }

  private ByteBuf encodeBody(Encodable body) {
    body.encode(encodingBuffer.clear());
    return encodingBuffer;
  }
}
