package io.pomelo.connector.producer;

import io.pomelo.client.Message;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.producer.SendAttempt;
import java.util.UUID;

/**
 * One message of a RocketMQ client's send request, ready to be stored.
 *
 * @param uniqueKey the message id that the client has generated, or an empty string
 * @param mayBeRepeated whether an earlier attempt of the call may exist. Only a group of format
 *     version 3 needs this estimate
 */
public record StockMessage(
    Message message,
    SendAttempt attempt,
    String uniqueKey,
    boolean isTransactional,
    boolean mayBeRepeated) {
  /** Returns the hash by which a producer selects a queue while all groups are healthy. */
  public long getRoutingHash() {
    UUID callId = attempt.callId();
    return message.getPlacementHash() == KeyHash.NO_KEY && callId != null
        ? callId.getLeastSignificantBits()
        : message.getPlacementHash();
  }
}
