package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Asks a push consumer in which queues it has an offset. */
final class ClientOffsetTable {
  private static final int GET_CONSUMER_STATUS_FROM_CLIENT = 221;

  /** The table's keys are objects, so no JSON parser accepts it. */
  static final Pattern QUEUE =
      Pattern.compile("\"brokerName\":\"([\\w-]+)\",\"queueId\":(\\d{1,9})");

  private ClientOffsetTable() {}

  /**
   * The result is empty if the client does not support the request. One that is known to support it
   * is disconnected after a timeout, so that it repeats its pulls.
   */
  static CompletableFuture<Set<MessageQueue>> fetchQueues(
      ClientSession session, String group, String topic) {
    return session
        .getConnection()
        .sendRequest(GET_CONSUMER_STATUS_FROM_CLIENT, Map.of("topic", topic, "group", group))
        .whenComplete(
            (response, _) -> {
              if (response.code() == ResponseCode.SERVICE_NOT_AVAILABLE
                  && session.getVersion() >= RemotingHeader.VERSION_4_9_3) {
                session.getConnection().close();
              }
            })
        .thenApply(
            response ->
                response.bodyParts().stream()
                    .flatMap(
                        body -> QUEUE.matcher(new String(body, StandardCharsets.UTF_8)).results())
                    .map(
                        key ->
                            new MessageQueue(topic, key.group(1), Integer.parseInt(key.group(2))))
                    .collect(Collectors.toSet()));
  }
}
