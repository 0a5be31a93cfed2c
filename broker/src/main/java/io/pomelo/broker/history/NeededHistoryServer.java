package io.pomelo.broker.history;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.history.HistoryId;
import io.pomelo.protocol.history.ListNeededHistoryRequest;
import io.pomelo.protocol.history.ListNeededHistoryRequest.NeededHistory;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells a move's source which of its history this group still reads. A failover continues from the
 * standby's state, so a response is sent only once the standby has the state that it describes.
 */
final class NeededHistoryServer {
  /** Ends the wait before the source's request times out. */
  private static final long MAX_STANDBY_WAIT_MS = HistoryClient.TIMEOUT_MS - 500;

  private record Response(
      Request request, List<NeededHistory> histories, long appliedPosition, long deadlineMs) {
    void send() {
      request.sendResponse(target -> Wire.writeList(target, histories));
    }
  }

  private final BrokerContext context;
  private final QueueTable queues;
  private final Deque<Response> delayedResponses = new ArrayDeque<>();

  NeededHistoryServer(BrokerContext context, QueueTable queues) {
    this.context = context;
    this.queues = queues;
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.LIST_NEEDED_HISTORY, ListNeededHistoryRequest::decode, this::handleList);
  }

  void poll() {
    while (!delayedResponses.isEmpty()) {
      Response response = delayedResponses.element();
      if (!context.log().isLeader()) {
        response.request().sendError(ErrorCode.NOT_LEADER, "the node no longer leads the group");
      } else if (context.log().getStandbyPosition() >= response.appliedPosition()) {
        response.send();
      } else if (context.clock().getMonotonicMs() >= response.deadlineMs()) {
        response
            .request()
            .sendError(
                ErrorCode.REPLICA_UNAVAILABLE,
                "the standby region lacks log position " + response.appliedPosition());
      } else {
        return;
      }
      delayedResponses.remove();
    }
  }

  private void handleList(Request request, ListNeededHistoryRequest list) {
    if (queues.getMetadata().getVersion() < list.metadataVersion()) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the group has not applied metadata version " + list.metadataVersion());
    }
    Response response =
        new Response(
            request,
            listNeededHistories(list.sourceGroupId()),
            context.log().getAppliedPosition(),
            context.clock().getMonotonicMs() + MAX_STANDBY_WAIT_MS);
    if (list.awaitsStandby() && context.log().getStandbyPosition() < response.appliedPosition()) {
      delayedResponses.add(response);
    } else {
      response.send();
    }
  }

  private List<NeededHistory> listNeededHistories(int sourceGroupId) {
    QueueIndexStore indexStore = queues.getIndexStore();
    Map<HistoryId, Long> startOffsetsById = new LinkedHashMap<>();
    for (int queueId : indexStore.listRemoteQueueIds()) {
      IndexPart.Remote remote =
          Objects.requireNonNull(indexStore.getLayout(queueId).findRemotePart());
      if (remote.source().groupId() == sourceGroupId) {
        startOffsetsById.merge(remote.source().id(), remote.startOffset(), Math::min);
      }
    }
    return startOffsetsById.entrySet().stream()
        .map(entry -> new NeededHistory(entry.getKey(), entry.getValue()))
        .toList();
  }
}
