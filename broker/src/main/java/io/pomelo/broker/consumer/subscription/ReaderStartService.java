package io.pomelo.broker.consumer.subscription;

import io.pomelo.broker.consumer.state.TopicLookup;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.FindStartOffsetsRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import java.util.ArrayDeque;

/** Serves FIND_START_OFFSETS, for a reader that reaches this group after its start. */
final class ReaderStartService {
  private static final int MAX_PENDING_QUERIES = 64;

  private record PendingQuery(Request request, StartOffsetSearch search) {}

  private final BrokerContext context;
  private final QueueTable queueTable;
  private final ArrayDeque<PendingQuery> pendingQueries = new ArrayDeque<>();

  ReaderStartService(BrokerContext context, QueueTable queueTable) {
    this.context = context;
    this.queueTable = queueTable;
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.FIND_START_OFFSETS, FindStartOffsetsRequest::decode, this::handleQuery);
  }

  void poll() {
    while (!pendingQueries.isEmpty() && pendingQueries.getFirst().search().advanceSearch()) {
      PendingQuery query = pendingQueries.remove();
      query.request().sendResponse(body -> Wire.writeList(body, query.search().getOffsets()));
    }
  }

  void onLeadershipLost() {
    while (!pendingQueries.isEmpty()) {
      pendingQueries
          .remove()
          .request()
          .sendError(ErrorCode.LEADERSHIP_LOST, "the leader changed during the search");
    }
  }

  private void handleQuery(Request request, FindStartOffsetsRequest query) {
    TopicLookup.getTopic(queueTable, query.topicId(), query.requiredMetadataVersion());
    if (pendingQueries.size() >= MAX_PENDING_QUERIES) {
      throw new PomeloException(
          ErrorCode.OVERLOADED, MAX_PENDING_QUERIES + " searches for start offsets are running");
    }
    StartOffsetSearch search = new StartOffsetSearch(context, queueTable, query.topicId());
    search.searchTime(StartOffsetSearch.getTimeMs(context, query.startAgeMs()), Long.MAX_VALUE);
    pendingQueries.add(new PendingQuery(request, search));
    context.requestPoll();
  }
}
