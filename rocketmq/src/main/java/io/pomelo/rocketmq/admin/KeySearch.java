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
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.rocketmq.admin.OffsetTables.Row;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One search for the messages with a given {@code KEYS} entry, order key or unique key. It asks the
 * owners' key indexes which offsets may have the key, and reads those. Offsets that are not indexed
 * yet are scanned from the newest, for a limited time, and those of the requested time range first.
 *
 * <p>The Java client only logs an error, and then reports that there is no message. So an
 * incomplete search still returns what it has found, and marks each message with {@link
 * #INCOMPLETE_PROPERTY}.
 */
final class KeySearch {
  /** Marks each message of a result that may lack further ones. */
  static final String INCOMPLETE_PROPERTY = "pomelo.search_incomplete";

  /**
   * The unique key of an extra copy of a match, which ends an incomplete result. {@code mqadmin
   * queryMsgByKey} prints that key, and neither a property nor the remark.
   */
  static final String INCOMPLETE_ID = "SEARCH_INCOMPLETE_MORE_MESSAGES_MAY_HAVE_THIS_KEY";

  /** A client waits for 18 s. */
  private static final long MAX_SCAN_SECONDS = 15;

  /** Leaves time to read the candidates. */
  private static final long MAX_INDEX_SECONDS = 12;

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

  /** The index has the words of a key that contains spaces. */
  private final String firstWord;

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
  private boolean hasUnreadOrderKeys;

  KeySearch(Gateway gateway, MessageReader reader, RemotingRequest request) {
    this.gateway = gateway;
    this.reader = reader;
    key = request.getString("key");
    firstWord = key.replaceFirst("(?s)^ *([^ ]*).*", "$1");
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
    return findNativeMessage(rows)
        .thenCompose(
            isFound -> LeaderRequests.runForEach(isFound ? List.of() : rows, this::addCandidates))
        .thenCompose(_ -> AsyncLoop.repeatStep(this::scanNextWindow));
  }

  /**
   * Returns whether the key is the id of a native message of the topic. That is its unique key, but
   * is not in its record.
   */
  private CompletableFuture<Boolean> findNativeMessage(List<Row> rows) {
    MessageId id = isUniqueKey ? MessageId.tryParse(key) : null;
    if (id == null || rows.isEmpty() || !id.isOfCluster(gateway.getMetadata())) {
      return CompletableFuture.completedFuture(false);
    }
    int topicId = rows.getFirst().queue().topic().topicId();
    return reader
        .getLookups()
        .findVisibleMessage(id)
        .thenApply(found -> found.filter(message -> message.location().topicId() == topicId))
        .thenApply(
            found -> {
              for (Row row : rows) {
                collectMatches(
                    row, found.filter(message -> isInRow(message, row)).stream().toList());
              }
              return found.isPresent();
            });
  }

  private static boolean isInRow(LocatedMessage message, Row row) {
    return message.queue().metadata().index() == row.queue().metadata().index();
  }

  /** Adds the windows of a queue that may have the key. */
  private CompletableFuture<?> addCandidates(Row row) {
    List<OffsetRange> ranges = new ArrayList<>();
    return narrowOffsets(row, row.offsets().endOffset(), ranges)
        .thenCompose(
            hasOnlyOrderKeys -> {
              // The queue's own index finds an order key faster than a long scan does.
              boolean hasLongRange = ranges.stream().anyMatch(KeySearch::isLong);
              return CompletableFuture.allOf(
                  hasOnlyOrderKeys || hasLongRange
                      ? searchOrderKey(row, hasOnlyOrderKeys)
                      : CompletableFuture.allOf(),
                  addWindows(row, ranges, hasLongRange || ranges.size() > 1));
            });
  }

  /**
   * Adds the candidates below {@code endOffset} to {@code ranges}, newest first. Returns whether
   * the topic has only order keys.
   */
  private CompletableFuture<Boolean> narrowOffsets(
      Row row, long endOffset, List<OffsetRange> ranges) {
    long startOffset = row.offsets().startOffset();
    if (startOffset >= endOffset) {
      return CompletableFuture.completedFuture(false);
    }
    if (firstWord.isEmpty()
        || !gateway.getMetadata().getShards().isEnabled()
        || hasExceeded(MAX_INDEX_SECONDS)) {
      ranges.add(new OffsetRange(startOffset, endOffset));
      return CompletableFuture.completedFuture(false);
    }
    return reader
        .findKeyCandidates(row.queue(), hashText(firstWord), startOffset, endOffset)
        .thenCompose(
            candidates -> {
              ranges.addAll(candidates.ranges().reversed());
              return candidates.hasOnlyOrderKeys()
                  ? CompletableFuture.completedFuture(true)
                  : narrowOffsets(row, candidates.startOffset(), ranges);
            });
  }

  private CompletableFuture<Void> searchOrderKey(Row row, boolean isOnlySource) {
    long keyHash = hashText(key);
    if (isUniqueKey
        || !row.queue().metadata().hashRange().contains(KeyHash.getRoutingHash(keyHash))) {
      return CompletableFuture.allOf();
    }
    return reader
        .findInQueue(
            row.queue(),
            keyHash,
            fromMs,
            toMs,
            maxCount,
            page -> {
              collectMatches(row, page);
              return !isFull() && !hasExceeded(MAX_SCAN_SECONDS);
            })
        .thenAccept(isComplete -> hasUnreadOrderKeys |= isOnlySource && !isComplete);
  }

  private static long hashText(String text) {
    return KeyHash.hashKey(text.getBytes(UTF_8));
  }

  private static boolean isLong(OffsetRange range) {
    return range.endOffset() - range.startOffset() > WINDOW_MESSAGES;
  }

  /** If {@code dividesByTime}, the offsets outside the time range are deferred. */
  private CompletableFuture<Void> addWindows(
      Row row, List<OffsetRange> ranges, boolean dividesByTime) {
    boolean isDivided = dividesByTime && !hasExceeded(MAX_INDEX_SECONDS);
    CompletableFuture<Long> timeStart =
        isDivided && fromMs > 0
            ? reader.searchOffset(row.queue(), fromMs)
            : CompletableFuture.completedFuture(0L);
    CompletableFuture<Long> timeEnd =
        isDivided && toMs <= gateway.getWallTimeMs()
            ? reader.searchOffset(row.queue(), toMs)
            : CompletableFuture.completedFuture(Long.MAX_VALUE);
    return timeStart.thenAcceptBoth(
        timeEnd,
        (start, end) -> {
          for (OffsetRange range : ranges) {
            long low = Math.clamp(start, range.startOffset(), range.endOffset());
            long high = Math.clamp(end, low, range.endOffset());
            addWindow(windows, row, low, high);
            addWindow(deferredWindows, row, high, range.endOffset());
            // A search by time can pass the messages of a producer whose clock is far ahead.
            addWindow(deferredWindows, row, range.startOffset(), low);
          }
        });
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
        .thenApply(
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
              } else {
                addWindow(source, row, window.minOffset(), window.startOffset());
              }
              return true;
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
    return windows.isEmpty() && deferredWindows.isEmpty() && !isOvertaken && !hasUnreadOrderKeys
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
    List<byte[]> messages = new ArrayList<>();
    matchesById.values().forEach(match -> messages.add(match.encodeMatch()));
    // RocketMQ has the same limit on the count, and a client discards other unique keys.
    if (cause != null && !isUniqueKey && messages.size() < MAX_RESULT_COUNT) {
      Match repeated = matchesById.values().iterator().next();
      repeated.message().message().getProperties().put(MessageProperties.UNIQUE_KEY, INCOMPLETE_ID);
      messages.add(repeated.encodeMatch());
    }
    return new RemotingResponse(
        ResponseCode.SUCCESS,
        remark,
        Map.of(
            "indexLastUpdateTimestamp",
            Long.toString(gateway.getWallTimeMs()),
            "indexLastUpdatePhyoffset",
            "0"),
        messages);
  }
}
