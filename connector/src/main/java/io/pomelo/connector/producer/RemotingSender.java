package io.pomelo.connector.producer;

import io.pomelo.client.Message;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.connector.message.DueTimes;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.producer.SendAttempt.Timing;
import io.pomelo.protocol.producer.SendAttempt.Tracking;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a Remoting request shows about its sender.
 *
 * @param requestId the request's {@code opaque}, which the client takes from one counter for all
 *     attempts
 */
public record RemotingSender(
    String principalName,
    String producerGroup,
    InetSocketAddress address,
    int requestId,
    boolean isOneWay) {
  /** The client adds this to a transactional message object once a send of it has succeeded. */
  private static final String ACKNOWLEDGED_PROPERTY = "__transactionId__";

  /** The client adds this to a received message, which an application can forward with its key. */
  private static final String RECEIVED_PROPERTY = "MAX_OFFSET";

  /**
   * Returns the call id of a half message whose key the present call has generated. It selects the
   * queue, and shows that a later attempt is stored. It never merges attempts, since two calls can
   * have it.
   */
  public static @Nullable UUID findCallId(String topic, RocketMqMessage message) {
    UniqueKey key = message.isTransactional() ? UniqueKey.tryParse(message) : null;
    return key != null
            && key.ageMs() <= UniqueKey.MAX_CALL_DURATION_MS
            && !message.getProperties().containsKey(ACKNOWLEDGED_PROPERTY)
            && !isForwarded(message)
        ? Fingerprints.hashMessage(topic, message)
        : null;
  }

  /** Completes once {@link #convertMessages} can compute the due times of {@code messages}. */
  public static CompletableFuture<Void> awaitDelayStart(
      Gateway gateway, List<RocketMqMessage> messages, SendDeadline deadline) {
    return gateway.isGroupTimeKnown()
            || messages.stream()
                .noneMatch(message -> DueTimes.hasRelativeDelay(message.getProperties()))
        ? CompletableFuture.completedFuture(null)
        : gateway.awaitGroupTime(deadline.nanos());
  }

  private static boolean isForwarded(RocketMqMessage message) {
    return message.getProperties().containsKey(RECEIVED_PROPERTY);
  }

  /**
   * Converts the messages of one request. A message with an order key is routed by that key,
   * whatever queue the client selected. A half message, for which the client accepts no selector,
   * is otherwise routed by its call id.
   *
   * @param selected the queue that the client selected; its id is negative for any queue
   */
  public List<StockMessage> convertMessages(
      Gateway gateway, MessageQueue selected, List<RocketMqMessage> messages) {
    String topic = selected.topic();
    int queueNumber = selected.queueId();
    // Containers on different hosts can have the same process id.
    String processId = findProcessId(messages.getFirst());
    long clientId =
        Fingerprints.hashFields(principalName, address.getHostString(), processId, producerGroup);
    // After a move, queues of several brokers can have one number and one group. A node of release
    // 0.3 omits the broker.
    String queueName =
        queueNumber
            + (gateway.getMetadata().getShards().isEnabled() ? " of " + selected.brokerName() : "");
    List<StockMessage> converted = new ArrayList<>();
    for (RocketMqMessage message : messages) {
      long dueTimeMs = DueTimes.computeDueTimeMs(message.getProperties(), gateway.getWallTimeMs());
      UUID callId = findCallId(topic, message);
      Message.Builder builder = message.toBuilder(topic, dueTimeMs);
      if (queueNumber >= 0
          && callId == null
          && message.getProperty(MessageProperties.SHARDING_KEY).isEmpty()) {
        builder.queue(
            gateway
                .getQueues()
                .getTopic(topic, selected.brokerName())
                .selectOpenQueue(queueNumber)
                .metadata());
      }
      long bornAtMs = message.getEnvelope().bornAtMs();
      // A client neither repeats nor recalls a one-way send.
      SendAttempt attempt =
          isOneWay
              ? SendAttempt.ANONYMOUS
              : new SendAttempt(
                  callId,
                  bornAtMs,
                  bornAtMs <= SendAge.NO_BORN_TIME
                      ? null
                      : describeTiming(clientId, topic, queueName, message),
                  /* hasGeneratedId= */ false,
                  Tracking.TRACKED,
                  Fingerprints.identifyTimer(
                      topic,
                      message,
                      dueTimeMs,
                      requestId,
                      principalName,
                      producerGroup,
                      processId));
      String uniqueKey = message.getProperty(MessageProperties.UNIQUE_KEY);
      converted.add(
          new StockMessage(
              builder.build(),
              attempt,
              uniqueKey,
              message.isTransactional(),
              // An asynchronous retry repeats the first attempt's request, with its born time.
              /* mayBeRepeated= */ true));
    }
    return converted;
  }

  /** Is empty if the key is not the sender's own. The host's processes share a clock anyway. */
  private static String findProcessId(RocketMqMessage message) {
    UniqueKey key = UniqueKey.tryParse(message);
    return key == null || isForwarded(message) ? "" : key.processId();
  }

  /**
   * The request does not show whether a selector chose its queue, so every send keeps its order.
   */
  private Timing describeTiming(
      long clientId, String topic, String queueName, RocketMqMessage message) {
    String orderKey = message.getProperty(MessageProperties.SHARDING_KEY);
    String orderScope = topic + (orderKey.isEmpty() ? " queue " + queueName : " key " + orderKey);
    return new Timing(
        clientId,
        address.getPort(),
        requestId,
        SendAge.ATTEMPT_TIMEOUT_MS,
        orderKey.isEmpty() && message.isTransactional()
            ? Timing.NO_ORDER_SCOPE
            : Fingerprints.hashOrderScope(clientId, orderScope));
  }
}
