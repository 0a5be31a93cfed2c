package io.pomelo.rocketmq.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.inspection.AsyncLoop;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocatedMessage;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.protocol.KeyHash;
import io.pomelo.rocketmq.admin.OffsetTables.Row;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One search for the messages with a given {@code KEYS} entry or unique key. Only order keys are
 * indexed, so after trying that index it scans the queues from their newest messages, for a limited
 * time. The offsets of the requested time range come first. The Java client only logs an error, and
 * then reports that there is no message, so an incomplete scan still returns what it has found, and
 * marks each message with {@link #INCOMPLETE_PROPERTY}.
 */
final class KeySearch {
  /** Marks each message of a result that may lack further ones. */
  static final String INCOMPLETE_PROPERTY = "pomelo.search_incomplete";

  /** A client waits for 18 s. */
  private static final long MAX_SCAN_SECONDS = 15;

  /** Applies once a unique key is found, or any other key and its time range is scanned. */
  private static final long MAX_EXTRA_SCAN_SECONDS = 5;

  private static final int MAX_RESULT_COUNT = 64;
  private static final int MAX_RESULT_BYTES = 8 << 20;
  private static final int WINDOW_MESSAGES = 512;
  private static final int FETCH_BYTES = 256 << 10;

  /**
   * Of the offsets from {@code startOffset}, those from {@code nextOffset} to {@code endOffset} are
   * next. Later windows continue down to {@code minOffset}.
   */
  private record Window(
      Row row, long minOffset, long startOffset, long nextOffset, long endOffset) {}

  private record Match(LocatedMessage message, long offsetBase) {
    byte[] encodeMatch() {
      return message.encodeMessage().getBytes(offsetBase);
    }
  }

  private final Gateway gateway;
  private final MessageReader reader;
  private final String key;
  private final boolean isUniqueKey;
  private final long requestedCount;
  private final int maxCount;
  private final long fromMs;
  private final long toMs;
  private final long startNanos;
  private final ArrayDeque<Window> windows = new ArrayDeque<>();

  /** These lie outside the time range, but can have timers and transactions with a time in it. */
  private final ArrayDeque<Window> deferredWindows = new ArrayDeque<>();

  private final Map<MessageId, Match> matchesById =
      new TreeMap<>(
          Comparator.comparingLong(MessageId::position).thenComparingInt(MessageId::groupId));
  private long resultBytes;
  private boolean isOvertaken;

  KeySearch(Gateway gateway, MessageReader reader, RemotingRequest request) {
    this.gateway = gateway;
    this.reader = reader;
    key = request.getString("key");
    isUniqueKey = request.getBoolean("_UNIQUE_KEY_QUERY", false);
    requestedCount = request.getLong("maxNum");
    maxCount = Math.clamp(requestedCount, 1, MAX_RESULT_COUNT);
    fromMs = request.getLong("beginTimestamp");
    toMs = Math.min(request.getLong("endTimestamp"), Long.MAX_VALUE - 1) + 1;
    startNanos = gateway.getMonotonicNanos();
  }

  /** Searches the queues of {@code rowReader}, and again if a split has taken keys from any. */
  CompletableFuture<RemotingResponse> searchQueues(
      Supplier<CompletableFuture<List<Row>>> rowReader) {
    return AsyncLoop.repeatStep(
            () ->
                rowReader
                    .get()
                    .thenCompose(rows -> scanQueues(rows).thenCompose(_ -> checkSplit(rows)))
                    .thenApply(
                        isSplit -> {
                          isOvertaken = isSplit;
                          return isSplit && !isFull() && !hasExceeded(MAX_SCAN_SECONDS);
                        }))
        .thenApply(_ -> createResponse());
  }

  /** The owners know of a split before this node does. */
  private CompletableFuture<Boolean> checkSplit(List<Row> rows) {
    if (!gateway.getMetadata().getShards().isEnabled()) {
      return CompletableFuture.completedFuture(false);
    }
    return LeaderRequests.runForEach(
            rows.stream()
                .map(row -> gateway.getQueues().updateQueue(row.queue()).getGroupId())
                .distinct()
                .toList(),
            gateway.getOwners()::refreshMetadata)
        .thenApply(
            _ ->
                rows.stream()
                    .map(Row::queue)
                    .anyMatch(
                        queue ->
                            !gateway
                                .getQueues()
                                .updateQueue(queue)
                                .metadata()
                                .hashRange()
                                .equals(queue.metadata().hashRange())));
  }

  private CompletableFuture<?> scanQueues(List<Row> rows) {
    windows.clear();
    deferredWindows.clear();
    rows.forEach(
        row -> addWindow(windows, row, row.offsets().startOffset(), row.offsets().endOffset()));
    long keyHash = KeyHash.hashKey(key.getBytes(UTF_8));
    List<Row> keyRows =
        rows.stream()
            .filter(
                row -> row.queue().metadata().hashRange().contains(KeyHash.getRoutingHash(keyHash)))
            .toList();
    return LeaderRequests.runForEach(
            keyRows,
            row ->
                reader.findInQueue(
                    row.queue(),
                    keyHash,
                    fromMs,
                    toMs,
                    maxCount,
                    page -> {
                      collectMatches(row, page);
                      return !isFull() && !hasExceeded(MAX_SCAN_SECONDS);
                    }))
        .thenCompose(_ -> AsyncLoop.repeatStep(this::scanNextWindow));
  }

  private static void addWindow(
      ArrayDeque<Window> target, Row row, long minOffset, long endOffset) {
    long startOffset = Math.max(minOffset, endOffset - WINDOW_MESSAGES);
    if (startOffset < endOffset) {
      target.addLast(new Window(row, minOffset, startOffset, startOffset, endOffset));
    }
  }

  private CompletableFuture<Boolean> scanNextWindow() {
    ArrayDeque<Window> source = windows.isEmpty() ? deferredWindows : windows;
    boolean isExtra = !matchesById.isEmpty() && (isUniqueKey || windows.isEmpty());
    if (source.isEmpty()
        || isFull()
        || hasExceeded(isExtra ? MAX_EXTRA_SCAN_SECONDS : MAX_SCAN_SECONDS)) {
      return CompletableFuture.completedFuture(false);
    }
    Window window = source.remove();
    Row row = window.row();
    return reader
        .fetchRange(row.queue(), window.nextOffset(), window.endOffset(), FETCH_BYTES)
        .thenCompose(
            range -> {
              collectMatches(row, range.messages());
              if (range.endOffset() < window.endOffset()) {
                source.addFirst(
                    new Window(
                        row,
                        window.minOffset(),
                        window.startOffset(),
                        range.endOffset(),
                        window.endOffset()));
              } else if (window.endOffset() == row.offsets().endOffset()
                  && window.minOffset() < window.startOffset()) {
                return divideByTime(row, window.startOffset());
              } else {
                addWindow(source, row, window.minOffset(), window.startOffset());
              }
              return CompletableFuture.allOf();
            })
        .thenApply(_ -> true);
  }

  /** Adds the windows below {@code endOffset}. A queue of one window needs no search. */
  private CompletableFuture<Void> divideByTime(Row row, long endOffset) {
    CompletableFuture<Long> rangeStart =
        fromMs <= 0
            ? CompletableFuture.completedFuture(row.offsets().startOffset())
            : reader.searchOffset(row.queue(), fromMs);
    CompletableFuture<Long> rangeEnd =
        toMs > gateway.getWallTimeMs()
            ? CompletableFuture.completedFuture(endOffset)
            : reader.searchOffset(row.queue(), toMs);
    return rangeStart.thenAcceptBoth(
        rangeEnd,
        (start, end) -> {
          addWindow(windows, row, start, Math.min(end, endOffset));
          addWindow(deferredWindows, row, Math.max(start, end), endOffset);
          // A search by time can pass the messages of a producer whose clock is far ahead.
          addWindow(deferredWindows, row, row.offsets().startOffset(), Math.min(start, endOffset));
        });
  }

  private void collectMatches(Row row, List<LocatedMessage> candidates) {
    for (LocatedMessage candidate : candidates) {
      StoreLocation location = candidate.location();
      addOrderKey(candidate.message());
      if (!isFull()
          && candidate.address() == null
          && hasKey(candidate.message())
          && location.storedAtMs() >= fromMs
          && location.storedAtMs() < toMs
          && !matchesById.containsKey(candidate.messageId())) {
        Match match = new Match(candidate, row.offsetBase());
        matchesById.put(candidate.messageId(), match);
        resultBytes += match.encodeMatch().length;
      }
    }
  }

  /** A client discards each result whose {@code KEYS} lack the key. */
  private void addOrderKey(RocketMqMessage message) {
    if (!isUniqueKey
        && !hasKey(message)
        && message.getProperty(MessageProperties.SHARDING_KEY).equals(key)) {
      message.getProperties().merge(MessageProperties.KEYS, key, (keys, _) -> keys + " " + key);
    }
  }

  private boolean hasKey(RocketMqMessage message) {
    return isUniqueKey
        ? message.getProperty(MessageProperties.UNIQUE_KEY).equals(key)
        : (" " + message.getProperty(MessageProperties.KEYS) + " ").contains(" " + key + " ");
  }

  private boolean hasExceeded(long seconds) {
    return gateway.getMonotonicNanos() - startNanos >= TimeUnit.SECONDS.toNanos(seconds);
  }

  private boolean isFull() {
    return matchesById.size() >= maxCount || resultBytes >= MAX_RESULT_BYTES;
  }

  /** Returns why messages that the request asks for may be missing, or null if none is. */
  private @Nullable String findIncompleteCause() {
    if (matchesById.size() >= Math.max(1, requestedCount)) {
      return null;
    }
    if (isFull()) {
      return "it has reached the limit of %d messages or %d MiB"
          .formatted(MAX_RESULT_COUNT, MAX_RESULT_BYTES >> 20);
    }
    return windows.isEmpty() && deferredWindows.isEmpty() && !isOvertaken
        ? null
        : "its scan has reached the time limit";
  }

  private RemotingResponse createResponse() {
    String cause = findIncompleteCause();
    String remark =
        cause == null
            ? ""
            : "the search is incomplete, because %s; narrow the time range, or use 'pomelo message find'"
                .formatted(cause);
    if (matchesById.isEmpty()) {
      return cause == null
          ? RemotingResponse.ofError(
              ResponseCode.QUERY_NOT_FOUND, "no message has key '" + key + "'")
          : RemotingResponse.ofError(
              ResponseCode.SYSTEM_ERROR, "key '" + key + "' was not found, but " + remark);
    }
    if (cause != null) {
      matchesById
          .values()
          .forEach(
              match -> match.message().message().getProperties().put(INCOMPLETE_PROPERTY, "true"));
    }
    return new RemotingResponse(
        ResponseCode.SUCCESS,
        remark,
        Map.of(
            "indexLastUpdateTimestamp",
            Long.toString(gateway.getWallTimeMs()),
            "indexLastUpdatePhyoffset",
            "0"),
        matchesById.values().stream().map(Match::encodeMatch).toList());
  }
}
