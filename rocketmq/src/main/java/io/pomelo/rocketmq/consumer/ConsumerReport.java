package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a consumer reports about one of its topics. A time is {@link Long#MAX_VALUE} if the consumer
 * does not report it.
 *
 * @param isTimeout whether the client has not answered
 * @param startAtEndMs when the consumer was created, if it subscribes to the topic at the latest
 * @param consumeTimesMs when the consumer last finished a message of each queue, or else began to
 *     read the queue; by this node's clock, and too late by up to the duration of the request
 * @param offsets the end of the finished messages in each queue, or 0
 */
record ConsumerReport(
    boolean isTimeout,
    long startAtEndMs,
    Map<MessageQueue, Long> consumeTimesMs,
    Map<MessageQueue, Long> offsets) {
  private static final int GET_CONSUMER_RUNNING_INFO = 307;

  // The response has objects as keys, so no JSON parser accepts it.
  private static final Pattern START_TIME = compileTimePattern("PROP_CONSUMER_START_TIMESTAMP");
  private static final Pattern PULL_TIME = compileTimePattern("lastPullTimestamp");
  private static final Pattern CONSUME_TIME = compileTimePattern("lastConsumeTimestamp");
  private static final Pattern COMMIT_OFFSET = Pattern.compile("\"commitOffset\":(\\d{1,18})");
  private static final Pattern MANUAL_COMMIT = Pattern.compile("\"autoCommit\":\"?false");
  private static final Pattern QUEUE_ENTRY =
      Pattern.compile(
          ClientOffsetTable.QUEUE.pattern() + ",\"topic\":\"([^\"{}]*+)\"\\}\"?:\\{([^{}]*+)\\}");

  /** Call it while a pull of the consumer is unanswered, whose time reveals the client's clock. */
  static CompletableFuture<ConsumerReport> fetchReport(
      Gateway gateway, ClientSession session, String group, String topic) {
    return requestReport(session, group)
        .thenApply(
            response ->
                response.code() == ResponseCode.SERVICE_NOT_AVAILABLE
                    ? new ConsumerReport(true, Long.MAX_VALUE, Map.of(), Map.of())
                    : parseReport(decodeBody(response), topic, gateway.getWallTimeMs()));
  }

  /**
   * Returns the end of the finished messages in each queue that the consumer reads, or 0. The
   * result is empty if the client does not support the request, and fails if it does not answer.
   */
  static CompletableFuture<Map<MessageQueue, Long>> fetchOffsets(
      ClientSession session, String group, String topic) {
    return fetchOffsetsIfSupported(session, group, topic)
        .thenApply(offsets -> offsets.orElse(Map.of()));
  }

  /** Like {@link #fetchOffsets}, but distinguishes a client that does not support the request. */
  static CompletableFuture<Optional<Map<MessageQueue, Long>>> fetchOffsetsIfSupported(
      ClientSession session, String group, String topic) {
    return fetchResponse(session, group)
        .thenApply(
            response ->
                response.code() == ResponseCode.REQUEST_CODE_NOT_SUPPORTED
                        || response.code() == ResponseCode.SERVICE_NOT_AVAILABLE
                    ? Optional.empty()
                    : Optional.of(parseOffsets(decodeBody(response), topic)));
  }

  /**
   * Returns whether the consumer reports an offset, even 0, in any queue on the topic and broker of
   * {@code queue}. It fails if the client does not answer.
   */
  static CompletableFuture<Boolean> hasOffsetOnBroker(
      ClientSession session, String group, MessageQueue queue) {
    return hasQueueEntry(
        session,
        group,
        entry ->
            entry.group(1).equals(queue.brokerName())
                && entry.group(3).equals(queue.topic())
                && COMMIT_OFFSET.matcher(entry.group(4)).find());
  }

  /**
   * Returns whether the consumer reports {@code queue} without an offset. It fails if the client
   * does not answer.
   */
  static CompletableFuture<Boolean> lacksOffset(
      ClientSession session, String group, MessageQueue queue) {
    return hasQueueEntry(
        session,
        group,
        entry -> parseQueue(entry).equals(queue) && !COMMIT_OFFSET.matcher(entry.group(4)).find());
  }

  private static CompletableFuture<Boolean> hasQueueEntry(
      ClientSession session, String group, Predicate<MatchResult> condition) {
    return fetchBody(session, group)
        .thenApply(body -> QUEUE_ENTRY.matcher(body).results().anyMatch(condition));
  }

  /**
   * Returns whether a lite-pull application commits by itself, and its client reports no offsets.
   * It fails if the client does not answer.
   */
  static CompletableFuture<Boolean> hidesManualCommits(ClientSession session, String group) {
    return fetchBody(session, group)
        .thenApply(body -> MANUAL_COMMIT.matcher(body).find() && !QUEUE_ENTRY.matcher(body).find());
  }

  private static CompletableFuture<String> fetchBody(ClientSession session, String group) {
    return fetchResponse(session, group).thenApply(ConsumerReport::decodeBody);
  }

  /** Fails at a timeout of a client that is known to support the request. */
  private static CompletableFuture<RemotingResponse> fetchResponse(
      ClientSession session, String group) {
    return requestReport(session, group)
        .thenApply(
            response -> {
              if (response.code() == ResponseCode.SERVICE_NOT_AVAILABLE
                  && session.getVersion() >= RemotingHeader.VERSION_4_9_3) {
                throw new RemotingException(
                    ResponseCode.SERVICE_NOT_AVAILABLE,
                    "the client has not reported the offsets of consumer group '" + group + "'");
              }
              return response;
            });
  }

  /** Asks whether the client runs a consumer of {@code group}, which needs no heartbeat. */
  static CompletableFuture<Boolean> hasConsumer(ClientSession session, String group) {
    return requestReport(session, group)
        .thenApply(response -> response.code() == ResponseCode.SUCCESS);
  }

  private static String decodeBody(RemotingResponse response) {
    return response.bodyParts().stream()
        .map(part -> new String(part, StandardCharsets.UTF_8))
        .collect(Collectors.joining());
  }

  private static CompletableFuture<RemotingResponse> requestReport(
      ClientSession session, String group) {
    return session
        .getConnection()
        .sendRequest(
            GET_CONSUMER_RUNNING_INFO,
            Map.of(
                "consumerGroup",
                group,
                "clientId",
                session.getClientId(),
                "jstackEnable",
                "false"));
  }

  /**
   * Returns whether the consumer has an offset in a queue of another broker group than {@code
   * brokerName}, or had such a queue before {@code timeMs}.
   */
  boolean hasStartedElsewhere(String brokerName, long timeMs) {
    return consumeTimesMs.entrySet().stream()
        .filter(entry -> !entry.getKey().brokerName().equals(brokerName))
        .anyMatch(
            entry -> entry.getValue() < timeMs || offsets.getOrDefault(entry.getKey(), 0L) > 0);
  }

  static ConsumerReport parseReport(String body, String topic, long nowMs) {
    if (!body.contains("\"messageModel\":\"BROADCASTING\"")) {
      return new ConsumerReport(false, Long.MAX_VALUE, Map.of(), Map.of());
    }
    long clockOffsetMs = nowMs - findLatestTimeMs(PULL_TIME, body).orElse(nowMs);
    Map<MessageQueue, Long> consumeTimesMs = new HashMap<>();
    for (Matcher entry = QUEUE_ENTRY.matcher(body); entry.find(); ) {
      OptionalLong timeMs = findLatestTimeMs(CONSUME_TIME, entry.group(4));
      if (entry.group(3).equals(topic) && timeMs.isPresent()) {
        consumeTimesMs.put(parseQueue(entry), timeMs.getAsLong() + clockOffsetMs);
      }
    }
    OptionalLong startMs = findLatestTimeMs(START_TIME, body);
    boolean startsAtEnd =
        startMs.isPresent()
            && body.contains("\"consumeFromWhere\":\"CONSUME_FROM_LAST_OFFSET\"")
            && body.contains("\"topic\":\"" + topic + "\"");
    // clockOffsetMs includes the request's duration, and a start that is too late skips messages.
    return new ConsumerReport(
        false,
        startsAtEnd ? startMs.getAsLong() + Math.min(0, clockOffsetMs) : Long.MAX_VALUE,
        consumeTimesMs,
        parseOffsets(body, topic));
  }

  private static Map<MessageQueue, Long> parseOffsets(String body, String topic) {
    Map<MessageQueue, Long> offsets = new HashMap<>();
    for (Matcher entry = QUEUE_ENTRY.matcher(body); entry.find(); ) {
      // The client misspells this field.
      if (entry.group(3).equals(topic) && !entry.group(4).contains("\"droped\":true")) {
        Matcher offset = COMMIT_OFFSET.matcher(entry.group(4));
        offsets.put(parseQueue(entry), offset.find() ? Long.parseLong(offset.group(1)) : 0);
      }
    }
    return offsets;
  }

  private static MessageQueue parseQueue(MatchResult entry) {
    return new MessageQueue(entry.group(3), entry.group(1), Integer.parseInt(entry.group(2)));
  }

  private static Pattern compileTimePattern(String field) {
    return Pattern.compile("\"" + field + "\":\"?(\\d{13})\\b");
  }

  private static OptionalLong findLatestTimeMs(Pattern pattern, String text) {
    return pattern.matcher(text).results().mapToLong(match -> Long.parseLong(match.group(1))).max();
  }
}
