package io.pomelo.connector.cluster;

import io.netty.buffer.Unpooled;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.inspection.PageReader;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.consumer.KeyCandidates;
import io.pomelo.protocol.consumer.NarrowKeySearchRequest;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageLocation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends searches to the leaders of broker groups. */
final class RecordSearches {
  /** Half of what a broker admits, so that bursts wait here instead of being refused there. */
  private static final int MAX_CONCURRENT_SEARCHES = 8;

  private final Gateway gateway;
  private final LeaderRequests requests;
  private final ConcurrencyLimit searches = new ConcurrencyLimit(MAX_CONCURRENT_SEARCHES);

  RecordSearches(Gateway gateway) {
    this.gateway = gateway;
    requests = new LeaderRequests(gateway.getCluster());
  }

  static FindMessagesRequest createSearch(
      Source source, int queueId, MessageFilter filter, int maxCount) {
    return new FindMessagesRequest(
        source, queueId, filter, Cursor.START, maxCount, Limits.MAX_BODY_BYTES);
  }

  static LocatedMessage convertMessage(Gateway gateway, LocalQueue queue, FoundMessage found) {
    return LocatedMessage.fromRecord(
        gateway,
        queue,
        Unpooled.wrappedBuffer(found.recordPrefix()),
        0,
        found.offset(),
        found.position());
  }

  PageReader<FoundMessage> createPageReader(int groupId, FindMessagesRequest first) {
    return new PageReader<>(
        requests,
        groupId,
        FrameType.FIND_MESSAGES,
        cursor -> first.withPage(cursor, first.maxCount()),
        FoundMessage::decode);
  }

  CompletableFuture<List<FoundMessage>> readNextItems(PageReader<FoundMessage> pages) {
    return searches.submitOperation(() -> pages.readItems(1));
  }

  /** The page may be empty although more follow. */
  CompletableFuture<List<FoundMessage>> readNextPage(PageReader<FoundMessage> pages) {
    return searches.submitOperation(() -> pages.readItems(0));
  }

  CompletableFuture<KeyCandidates> narrowKeySearch(int groupId, NarrowKeySearchRequest request) {
    return searches
        .submitOperation(
            () ->
                gateway.callLeader(
                    groupId,
                    new Call<>(FrameType.NARROW_KEY_SEARCH, request, KeyCandidates::decode)))
        .exceptionallyCompose(
            // A leader of release 0.4.0 has no key index, so it excludes no offset.
            failure ->
                Failures.hasErrorCode(failure, ErrorCode.UNSUPPORTED_REQUEST)
                    ? CompletableFuture.completedFuture(
                        new KeyCandidates(
                            /* hasOnlyOrderKeys= */ false,
                            request.startOffset(),
                            List.of(new OffsetRange(request.startOffset(), request.endOffset()))))
                    : CompletableFuture.failedFuture(failure));
  }

  CompletableFuture<MessageLocation> locateMessage(int groupId, LocateMessageRequest request) {
    return searches.submitOperation(
        () ->
            gateway.callLeader(
                groupId, new Call<>(FrameType.LOCATE_MESSAGE, request, MessageLocation::decode)));
  }
}
