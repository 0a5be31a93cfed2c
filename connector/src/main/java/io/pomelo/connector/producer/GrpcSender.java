package io.pomelo.connector.producer;

import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.protocol.producer.AttemptIdentity;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.producer.SendAttempt.Timing;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a gRPC call shows about its sender.
 *
 * @param language the value of the header {@code x-mq-language}
 * @param timeoutMs the age from which a send of the call must not be stored
 */
public record GrpcSender(
    String principalName, String clientId, String language, HostAddress address, long timeoutMs) {
  /** The Node.js client 1.0.8 calls its language HTTP. */
  public static boolean isNodeJs(String language) {
    return language.equals("HTTP") || language.equals("NODE_JS");
  }

  /** Returns whether the client sets a new born time for each attempt. */
  public static boolean hasAttemptTimes(String language) {
    return language.equals("JAVA") || language.equals("HTTP");
  }

  /**
   * A client generates a message id for each call, and keeps it for that call's attempts. The id is
   * unique only within its client. Worker threads of Node.js can share their client id too, so
   * nothing distinguishes a retry of one from an equal send of another.
   */
  public StockMessage convertMessage(
      String topic, RocketMqMessage message, long dueTimeMs, boolean isTransactional) {
    long bornAtMs = message.getEnvelope().bornAtMs();
    Timing timing =
        bornAtMs > SendAge.NO_BORN_TIME && !clientId.isEmpty()
            ? describeTiming(topic, message.getProperty(MessageProperties.SHARDING_KEY))
            : null;
    UUID callId =
        clientId.isEmpty() || isNodeJs(language)
            ? null
            : Fingerprints.hashMessage(topic, message, principalName, clientId);
    AttemptIdentity identity =
        isTransactional
            ? null
            : Fingerprints.identifyTimer(topic, message, dueTimeMs, 0, principalName, clientId);
    if (identity != null && callId != null) {
      // A recall then also finds the recent copies whose receipt a proxy has confirmed in place of
      // the client.
      identity = new AttemptIdentity(callId, identity.senderId(), identity.requestId());
    }
    String messageId = message.getProperty(MessageProperties.UNIQUE_KEY);
    return new StockMessage(
        message.toBuilder(topic, dueTimeMs).build(),
        new SendAttempt(
            callId,
            bornAtMs,
            timing,
            /* hasGeneratedId= */ true,
            SendAttempt.Tracking.TRACKED,
            identity),
        messageId,
        isTransactional,
        identity != null && MessageIdAge.isRetry(messageId, bornAtMs));
  }

  /**
   * A proxy can end a call before its timeout, so a send with an {@code orderKey} is also checked
   * against its key's later ones. That check only causes a probe, and thus suits any born time.
   */
  private @Nullable Timing describeTiming(String topic, String orderKey) {
    if (orderKey.isEmpty() && !hasAttemptTimes(language)) {
      return null;
    }
    long senderId = Fingerprints.hashFields(principalName, clientId);
    return new Timing(
        senderId,
        Fingerprints.hashFields(address.formatHex()),
        0,
        hasAttemptTimes(language)
            ? Math.clamp(timeoutMs, (int) SendAge.MAX_AGE_MS, Integer.MAX_VALUE)
            : Integer.MAX_VALUE,
        orderKey.isEmpty()
            ? Timing.NO_ORDER_SCOPE
            : Fingerprints.hashOrderScope(senderId, topic + " key " + orderKey));
  }
}
