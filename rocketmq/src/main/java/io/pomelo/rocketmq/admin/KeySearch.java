package io.pomelo.rocketmq.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.inspection.AsyncLoop;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.protocol.KeyHash;
import io.pomelo.rocketmq.admin.OffsetTables.Row;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocatedMessage;
import io.pomelo.rocketmq.cluster.MessageReader;
import io.pomelo.rocketmq.message.MessageProperties;
import io.pomelo.rocketmq.message.RocketMqMessage;
import io.pomelo.rocketmq.message.StoreLocation;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One search for the messages with a given {@code KEYS} entry or unique key. Only order keys are
 * indexed, so after trying that index it scans the queues from their newest messages, for a limited
 * time.
 */
final class KeySearch {
  private static final long MAX_SCAN_SECONDS = 5;
  private static final int MAX_RESULT_COUNT = 64;
  private static final int MAX_RESULT_BYTES = 8 << 20;
  private static final int WINDOW_MESSAGES = 512;
  private static final int FETCH_BYTES = 256 << 10;

  /**
   * Of the offsets from {@code startOffset}, those from {@code nextOffset} to {@code endOffset} are
   * next.
   */
  private record Window(Row row, long startOffset, long nextOffset, long endOffset) {}

  private final Gateway gateway;
  private final MessageReader reader;
  private final String key;
  private final boolean isUniqueKey;
  private final int maxCount;
  private final long fromMs;
  private final long toMs;
  private final long deadlineNanos;
  private final ArrayDeque<Window> windows = new ArrayDeque<>();
  private final Map<Long, byte[]> matchesByPosition = new TreeMap<>();
  private long resultBytes;

  KeySearch(Gateway gateway, MessageReader reader, RemotingRequest request) {
    this.gateway = gateway;
    this.reader = reader;
    key = request.getString("key");
    isUniqueKey = request.getBoolean("_UNIQUE_KEY_QUERY", false);
    maxCount = Math.clamp(request.getLong("maxNum"), 1, MAX_RESULT_COUNT);
    fromMs = request.getLong("beginTimestamp");
    toMs = Math.min(request.getLong("endTimestamp"), Long.MAX_VALUE - 1) + 1;
    deadlineNanos = gateway.getMonotonicNanos() + TimeUnit.SECONDS.toNanos(MAX_SCAN_SECONDS);
  }

  CompletableFuture<RemotingResponse> searchQueues(List<Row> rows) {
    rows.forEach(row -> addWindow(row, row.offsets().endOffset()));
    long keyHash = KeyHash.hashKey(key.getBytes(UTF_8));
    List<Row> keyRows =
        rows.stream()
            .filter(
                row -> row.queue().metadata().hashRange().contains(KeyHash.getRoutingHash(keyHash)))
            .toList();
    return LeaderRequests.runForEach(
            keyRows,
            row ->
                reader
                    .findInQueue(row.queue(), keyHash, fromMs, toMs, maxCount)
                    .thenAccept(found -> collectMatches(row, found)))
        .thenCompose(_ -> AsyncLoop.repeatStep(this::scanNextWindow))
        .thenApply(_ -> createResponse());
  }

  private void addWindow(Row row, long endOffset) {
    long startOffset = Math.max(row.offsets().startOffset(), endOffset - WINDOW_MESSAGES);
    if (startOffset < endOffset) {
      windows.addLast(new Window(row, startOffset, startOffset, endOffset));
    }
  }

  private CompletableFuture<Boolean> scanNextWindow() {
    if (windows.isEmpty() || isFull() || gateway.getMonotonicNanos() - deadlineNanos >= 0) {
      return CompletableFuture.completedFuture(false);
    }
    Window window = windows.remove();
    return reader
        .fetchRange(window.row().queue(), window.nextOffset(), window.endOffset(), FETCH_BYTES)
        .thenApply(
            range -> {
              collectMatches(window.row(), range.messages());
              if (range.endOffset() < window.endOffset()) {
                windows.addFirst(
                    new Window(
                        window.row(), window.startOffset(), range.endOffset(), window.endOffset()));
              } else {
                addWindow(window.row(), window.startOffset());
              }
              return true;
            });
  }

  private void collectMatches(Row row, List<LocatedMessage> candidates) {
    for (LocatedMessage candidate : candidates) {
      StoreLocation location = candidate.location();
      addOrderKey(candidate.message());
      if (!isFull()
          && hasKey(candidate.message())
          && location.storedAtMs() >= fromMs
          && location.storedAtMs() < toMs
          && !matchesByPosition.containsKey(location.position())) {
        byte[] bytes = candidate.encodeMessage().getBytes(row.offsetBase());
        matchesByPosition.put(location.position(), bytes);
        resultBytes += bytes.length;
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

  private boolean isFull() {
    return matchesByPosition.size() >= maxCount || resultBytes >= MAX_RESULT_BYTES;
  }

  private RemotingResponse createResponse() {
    if (matchesByPosition.isEmpty()) {
      return RemotingResponse.ofError(
          ResponseCode.QUERY_NOT_FOUND,
          "no message has key '"
              + key
              + "'"
              + (windows.isEmpty()
                  ? ""
                  : " among the newest that could be scanned in " + MAX_SCAN_SECONDS + " s"));
    }
    return new RemotingResponse(
        ResponseCode.SUCCESS,
        "",
        Map.of(
            "indexLastUpdateTimestamp",
            Long.toString(gateway.getWallTimeMs()),
            "indexLastUpdatePhyoffset",
            "0"),
        List.copyOf(matchesByPosition.values()));
  }
}
