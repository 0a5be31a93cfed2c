package io.pomelo.broker.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.move.MoveDecision;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A restored source may have lost a handover that the controller has not learned of. So its leader
 * asks the target of each pending move, before the group serves.
 */
final class RestoreCheck {
  private static final long TIMEOUT_MS = 500;
  private static final long RETRY_DELAY_MS = 100;

  private final MoveContext context;

  /** The moves whose target is not active. It cannot become so without a new freeze. */
  private final Set<Long> checkedMoveIds = new HashSet<>();

  private boolean isAsking;
  private long nextRequestMs = Long.MIN_VALUE;

  RestoreCheck(MoveContext context) {
    this.context = context;
  }

  boolean isComplete() {
    return findUncheckedMove() == null;
  }

  /** Runs on the leader, while the group awaits the confirmation of its metadata. */
  void poll() {
    PendingMove move = findUncheckedMove();
    if (move == null || isAsking || context.getMonotonicMs() < nextRequestMs) {
      return;
    }
    isAsking = true;
    MoveDecision question =
        new MoveDecision(move.getId(), ShardExports.NOT_FROZEN, /* isHandover= */ false);
    context
        .broker()
        .peers()
        .sendToLeader(
            move.move().targetGroupId(),
            FrameType.DECIDE_MOVE,
            question,
            TIMEOUT_MS,
            new NodeRequestSender.Callback() {
              @Override
              public void onResponse(ByteBuf body) {
                endRequest();
                MoveDecision decision = MoveDecision.decode(body);
                if (!decision.isHandover()) {
                  checkedMoveIds.add(move.getId());
                } else if (context.broker().log().isLeader()) {
                  context.broker().proposer().proposeCommand(CommandType.LEARN_DECISION, decision);
                }
              }

              @Override
              public void onFailure(ErrorCode errorCode, ErrorResponse error) {
                endRequest();
              }
            });
  }

  /** Forgets the answers, which an earlier restore may have obtained. */
  void restartCheck() {
    checkedMoveIds.clear();
  }

  private void endRequest() {
    isAsking = false;
    nextRequestMs = context.getMonotonicMs() + RETRY_DELAY_MS;
  }

  private @Nullable PendingMove findUncheckedMove() {
    return context.pendingMoves().listOutgoingMoves().stream()
        .filter(move -> !checkedMoveIds.contains(move.getId()))
        .findFirst()
        .orElse(null);
  }
}
