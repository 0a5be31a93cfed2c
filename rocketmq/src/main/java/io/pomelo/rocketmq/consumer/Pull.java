package io.pomelo.rocketmq.consumer;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.rocketmq.cluster.LocalQueue;
import io.pomelo.rocketmq.message.EncodedMessage;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.TopicFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One pull, from its arrival to its response. Its offset advances past each message that it
 * examines.
 */
final class Pull {
  private static final int LONG_POLL_FLAG = 2;

  /** Clients give up on a pull after 30 s. */
  private static final long MAX_WAIT_MS = 25_000;

  private static final int MAX_RESPONSE_BYTES = 256 << 10;

  /** Bounds the time for which a filter that matches little can occupy the event loop. */
  static final int MAX_EXAMINED_COUNT = 1024;

  private final CompletableFuture<RemotingResponse> response = new CompletableFuture<>();
  private final ClientSession session;
  private final String group;
  private final LocalQueue queue;
  private final Function<Pull, TopicFilter> filterLookup;
  private final long requestedOffset;
  private final int maxCount;
  private final int maxBytes;
  private final long waitMs;
  private final long arrivalNanos;
  private final List<byte[]> messages = new ArrayList<>();
  private int byteCount;
  private long offset;

  /**
   * {@code filterLookup} is called for each batch, since a subscription can change while a pull
   * waits.
   */
  Pull(
      RemotingRequest request,
      ClientSession session,
      LocalQueue queue,
      Function<Pull, TopicFilter> filterLookup,
      long arrivalNanos) {
    this.session = session;
    this.queue = queue;
    this.filterLookup = filterLookup;
    this.arrivalNanos = arrivalNanos;
    group = request.getGroup();
    requestedOffset = Math.max(0, request.getLong("queueOffset"));
    offset = requestedOffset;
    maxCount = Math.clamp(request.getLong("maxMsgNums"), 1, MAX_EXAMINED_COUNT);
    int requestedBytes = request.getInt("maxMsgBytes", 0);
    maxBytes =
        requestedBytes > 0 ? Math.min(requestedBytes, MAX_RESPONSE_BYTES) : MAX_RESPONSE_BYTES;
    waitMs = readWaitMs(request);
  }

  /** Reports, after the request's whole wait, that there is nothing new. */
  static CompletableFuture<RemotingResponse> answerForRemovedQueue(
      RemotingRequest request, ClientRuntime runtime) {
    long offset = request.getLong("queueOffset");
    CompletableFuture<RemotingResponse> response = new CompletableFuture<>();
    runtime.schedule(
        Duration.ofMillis(readWaitMs(request)),
        () ->
            response.complete(
                createResponse(ResponseCode.PULL_NOT_FOUND, offset, offset, offset, List.of())));
    return response;
  }

  private static long readWaitMs(RemotingRequest request) {
    return (request.getInt("sysFlag", 0) & LONG_POLL_FLAG) == 0
        ? 0
        : Math.clamp(request.getLong("suspendTimeoutMillis", 0), 0, MAX_WAIT_MS);
  }

  CompletableFuture<RemotingResponse> getResponse() {
    return response;
  }

  ClientSession getSession() {
    return session;
  }

  String getGroup() {
    return group;
  }

  LocalQueue getQueue() {
    return queue;
  }

  TopicFilter getFilter() {
    return filterLookup.apply(this);
  }

  long getOffset() {
    return offset;
  }

  int getMaxCount() {
    return maxCount;
  }

  int getMaxBytes() {
    return maxBytes;
  }

  long getWaitMs() {
    return waitMs;
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  boolean hasMessages() {
    return !messages.isEmpty();
  }

  /**
   * Takes what matches and fits from {@code candidates}: all messages from the offset up to {@code
   * endOffset}.
   */
  void examineMessages(List<EncodedMessage> candidates, long endOffset) {
    TopicFilter filter = candidates.isEmpty() ? TopicFilter.ALL : getFilter();
    for (int i = 0; i < candidates.size(); i++) {
      EncodedMessage message = candidates.get(i);
      int size = message.getBytes().length;
      offset = message.getOffset();
      if (i == MAX_EXAMINED_COUNT
          || messages.size() == maxCount
          || (hasMessages() && byteCount + size > maxBytes)) {
        return;
      }
      if (filter.matches(message)) {
        messages.add(message.getBytes());
        byteCount += size;
      }
    }
    offset = Math.max(offset, endOffset);
  }

  /** Answers with the collected messages, given the range of offsets that the queue has. */
  void sendMessages(long minOffset, long maxOffset) {
    int emptyCode =
        offset > requestedOffset
            ? ResponseCode.PULL_RETRY_IMMEDIATELY
            : ResponseCode.PULL_NOT_FOUND;
    sendResponse(
        hasMessages() ? ResponseCode.SUCCESS : emptyCode,
        offset,
        minOffset,
        Math.max(offset, maxOffset));
  }

  /** Makes the client discard its buffered messages and continue at {@code nextOffset}. */
  void sendOffsetMoved(long nextOffset, long minOffset, long maxOffset) {
    sendResponse(ResponseCode.PULL_OFFSET_MOVED, nextOffset, minOffset, maxOffset);
  }

  private void sendResponse(int code, long nextOffset, long minOffset, long maxOffset) {
    response.complete(createResponse(code, nextOffset, minOffset, maxOffset, messages));
  }

  private static RemotingResponse createResponse(
      int code, long nextOffset, long minOffset, long maxOffset, List<byte[]> messages) {
    return new RemotingResponse(
        code,
        "",
        Map.of(
            "nextBeginOffset",
            Long.toString(nextOffset),
            "minOffset",
            Long.toString(minOffset),
            "maxOffset",
            Long.toString(maxOffset),
            "suggestWhichBrokerId",
            "0"),
        messages);
  }
}
