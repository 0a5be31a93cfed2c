package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Asks a push consumer, or a {@code DefaultMQPullConsumer}, for the offsets in its memory. */
final class ClientOffsetTable {
  private static final int GET_CONSUMER_STATUS_FROM_CLIENT = 221;

  /** The table's keys are objects, so no JSON parser accepts it. */
  static final Pattern QUEUE =
      Pattern.compile("\"brokerName\":\"([\\w-]+)\",\"queueId\":(\\d{1,9})");

  private static final Pattern ENTRY =
      Pattern.compile(QUEUE.pattern() + "[^{}]*+\\}\"?:(-?\\d{1,18})");

  private ClientOffsetTable() {}

  /**
   * The result is empty if the client does not support the request. One that is known to support it
   * is disconnected after a timeout, so that it repeats its pulls.
   */
  static CompletableFuture<Set<MessageQueue>> fetchQueues(
      ClientSession session, String group, String topic) {
    return requestTable(session, group, topic)
        .whenComplete(
            (response, _) -> {
              if (response.code() == ResponseCode.SERVICE_NOT_AVAILABLE
                  && session.getVersion() >= RemotingHeader.VERSION_4_9_3) {
                session.getConnection().close();
              }
            })
        .thenApply(response -> parseOffsets(response, topic).keySet());
  }

  /** The result is empty if the client does not support the request, or does not answer. */
  static CompletableFuture<Map<MessageQueue, Long>> fetchOffsets(
      ClientSession session, String group, String topic) {
    return requestTable(session, group, topic).thenApply(response -> parseOffsets(response, topic));
  }

  private static CompletableFuture<RemotingResponse> requestTable(
      ClientSession session, String group, String topic) {
    return session
        .getConnection()
        .sendRequest(GET_CONSUMER_STATUS_FROM_CLIENT, Map.of("topic", topic, "group", group));
  }

  private static Map<MessageQueue, Long> parseOffsets(RemotingResponse response, String topic) {
    return response.bodyParts().stream()
        .flatMap(body -> ENTRY.matcher(new String(body, StandardCharsets.UTF_8)).results())
        .collect(
            Collectors.toMap(
                entry -> new MessageQueue(topic, entry.group(1), Integer.parseInt(entry.group(2))),
                entry -> Long.valueOf(entry.group(3)),
                Math::max));
  }
}
