package io.pomelo.broker.consumer.group;

import io.pomelo.broker.consumer.membership.LeaseTable;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.EndKeyLeasesRequest;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import java.util.HashMap;
import java.util.Map;

/** Serves UPDATE_KEY_LEASES, and ends the imported leases whose holders have not appeared. */
final class KeyLeaseService {
  private final BrokerContext context;
  private final GroupState state;

  /** By import position. A new leader starts each period again. */
  private final Map<Long, Long> deadlinesNanos = new HashMap<>();

  KeyLeaseService(BrokerContext context, GroupState state) {
    this.context = context;
    this.state = state;
    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerLeaderHandler(
        FrameType.UPDATE_KEY_LEASES, UpdateKeyLeasesRequest::decode, this::handleUpdate);
    dispatcher.registerCommandHandler(CommandType.UPDATE_KEY_LEASES, this::applyUpdate);
    dispatcher.registerLeaderHandler(
        FrameType.END_KEY_LEASES, EndKeyLeasesRequest::decode, this::handleEnd);
    dispatcher.registerCommandHandler(CommandType.END_KEY_LEASES, this::applyEnd);
    dispatcher.registerCommandHandler(CommandType.EXPIRE_KEY_LEASES, this::applyExpiry);
  }

  /**
   * Only the leader calls this. The last lease of a membership under which the source did not
   * announce the move has ended one period after the import.
   */
  void expireImports() {
    if (state.getKeyLeases().getImportPositions().isEmpty()) {
      return;
    }
    long nowNanos = context.clock().getMonotonicNanos();
    for (long position : state.getKeyLeases().getImportPositions()) {
      if (nowNanos
              - deadlinesNanos.computeIfAbsent(position, _ -> nowNanos + LeaseTable.EXPIRY_NANOS)
          >= 0) {
        deadlinesNanos.remove(position);
        context
            .proposer()
            .proposeCommand(CommandType.EXPIRE_KEY_LEASES, body -> body.writeLong(position));
      }
    }
  }

  void onLeadershipLost() {
    deadlinesNanos.clear();
  }

  private void handleUpdate(Request request, UpdateKeyLeasesRequest update) {
    state.checkFormatVersion(FrameType.UPDATE_KEY_LEASES, FormatVersion.V4);
    context.proposer().proposeRequest(request, CommandType.UPDATE_KEY_LEASES, update);
  }

  private boolean applyUpdate(Command command) {
    UpdateKeyLeasesRequest update = UpdateKeyLeasesRequest.decode(command.body());
    Member member = state.findMember(update.membershipId());
    if (member == null) {
      command.sendError(
          ErrorCode.UNKNOWN_MEMBER, GroupState.describeUnknownMember(update.membershipId()));
    } else {
      state.getKeyLeases().applyReports(member, update.reports());
      command.sendResponse(Encodable.EMPTY);
    }
    return true;
  }

  private void handleEnd(Request request, EndKeyLeasesRequest end) {
    state.checkFormatVersion(FrameType.END_KEY_LEASES, FormatVersion.V4);
    if (end.queueIds().stream().anyMatch(state.getQueueTable().getMoves()::isHidden)) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "broker group " + context.groupId() + " has not yet learned that it owns the shard");
    }
    context.proposer().proposeRequest(request, CommandType.END_KEY_LEASES, end);
  }

  private boolean applyEnd(Command command) {
    state.getKeyLeases().applyLastReports(EndKeyLeasesRequest.decode(command.body()));
    command.sendResponse(Encodable.EMPTY);
    return true;
  }

  private boolean applyExpiry(Command command) {
    long position = command.body().readLong();
    deadlinesNanos.keySet().removeIf(importPosition -> importPosition <= position);
    state.getKeyLeases().expireImports(position);
    return true;
  }
}
