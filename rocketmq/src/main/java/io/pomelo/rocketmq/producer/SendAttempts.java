package io.pomelo.rocketmq.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.Fingerprints;
import io.pomelo.connector.producer.SendAge;
import io.pomelo.connector.producer.UniqueKey;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Describes a Remoting send, so that its broker group can relate it to the client's other ones. */
final class SendAttempts {
  /** The client adds this to a transactional message object once a send of it has succeeded. */
  private static final String ACKNOWLEDGED_PROPERTY = "__transactionId__";

  /** The client adds this to a received message, which an application can forward with its key. */
  private static final String RECEIVED_PROPERTY = "MAX_OFFSET";

  private SendAttempts() {}

  /**
   * Only a half message gets a call id. For any other, a retry after a lost acknowledgement equals
   * a second send of the same object, which must be stored. A key that the present call has not
   * generated can belong to several calls.
   */
  static boolean hasCallId(RocketMqMessage message) {
    UniqueKey key = message.isTransactional() ? UniqueKey.tryParse(message) : null;
    return key != null
        && key.ageMs() <= UniqueKey.MAX_CALL_DURATION_MS
        && !message.getProperties().containsKey(ACKNOWLEDGED_PROPERTY)
        && !isForwarded(message);
  }

  static boolean isForwarded(RocketMqMessage message) {
    return message.getProperties().containsKey(RECEIVED_PROPERTY);
  }

  static SendAttempt describeAttempt(RemotingRequest request, SendRequest send) {
    RocketMqMessage message = send.messages().getFirst();
    if (message.getEnvelope().bornAtMs() <= SendAge.NO_BORN_TIME
        || request.getHeader().isOneWay()) {
      return SendAttempt.ANONYMOUS;
    }

    return new SendAttempt(
        hasCallId(message) ? Fingerprints.hashMessage(send.topic(), message) : null,
        message.getEnvelope().bornAtMs(),
        describeTiming(request, findProcessId(message), describeOrderScope(send, message)));
  }

  /** Is empty if the key is not the sender's own. The host's processes share a clock anyway. */
  private static String findProcessId(RocketMqMessage message) {
    UniqueKey key = UniqueKey.tryParse(message);
    return key == null || isForwarded(message) ? "" : key.processId();
  }

  /** Gives {@code item} of a batch its own order scope, unless {@code batchAttempt} has none. */
  static SendAttempt describeItem(
      SendAttempt batchAttempt, SendRequest send, RocketMqMessage item) {
    SendAttempt.Timing timing = batchAttempt.timing();
    if (timing == null || timing.orderScopeId() == SendAttempt.Timing.NO_ORDER_SCOPE) {
      return batchAttempt;
    }
    return new SendAttempt(
        batchAttempt.callId(),
        batchAttempt.bornAtMs(),
        new SendAttempt.Timing(
            timing.clientId(),
            timing.connectionId(),
            timing.requestId(),
            timing.timeoutMs(),
            computeOrderScopeId(timing.clientId(), describeOrderScope(send, item))));
  }

  private static long computeOrderScopeId(long clientId, @Nullable String orderScope) {
    return orderScope == null
        ? SendAttempt.Timing.NO_ORDER_SCOPE
        : clientId ^ KeyHash.hashKey(orderScope.getBytes(UTF_8));
  }

  /**
   * The request does not show whether a selector chose its queue, so every send keeps its order.
   */
  private static @Nullable String describeOrderScope(SendRequest send, RocketMqMessage message) {
    String orderKey = message.getProperty(MessageProperties.SHARDING_KEY);
    if (orderKey.isEmpty() && message.isTransactional()) {
      return null;
    }
    return send.topic()
        + (orderKey.isEmpty() ? " queue " + send.queueNumber() : " key " + orderKey);
  }

  private static SendAttempt.Timing describeTiming(
      RemotingRequest request, String processId, @Nullable String orderScope) {
    InetSocketAddress client = request.getConnection().getRemoteAddress();
    // Containers on different hosts can have the same process id.
    long clientId =
        Fingerprints.hashFields(
            request.getPrincipal().getName(),
            client.getHostString(),
            processId,
            request.getGroup());
    return new SendAttempt.Timing(
        clientId,
        client.getPort(),
        request.getHeader().opaque(),
        SendAge.ATTEMPT_TIMEOUT_MS,
        computeOrderScopeId(clientId, orderScope));
  }
}
