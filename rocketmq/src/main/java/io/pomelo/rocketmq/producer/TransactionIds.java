package io.pomelo.rocketmq.producer;

import io.pomelo.client.cluster.MessageId;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.Map;

/**
 * Carries a transaction's native id through a client. Applications know a transaction by its
 * message's unique key, in the send result, the local transaction and the check. The id therefore
 * travels in two numbers that a decision repeats: the log position in the offset message id, and
 * the broker group in the queue offset.
 */
final class TransactionIds {
  /**
   * A transaction's queue offset is this, minus its group's id, since the decision may go to
   * another group. Release 0.3 gave its own group's transactions a higher one.
   */
  private static final long FIRST_GROUP_OFFSET = StoreLocation.NO_OFFSET - 1;

  private TransactionIds() {}

  static void addToSendResponse(Map<String, String> fields, RocketMqMessage message, MessageId id) {
    String uniqueKey = message.getProperty(MessageProperties.UNIQUE_KEY);
    fields.put("transactionId", uniqueKey.isEmpty() ? id.toString() : uniqueKey);
    fields.put("queueOffset", Long.toString(FIRST_GROUP_OFFSET - id.groupId()));
  }

  /** Returns the transaction of an END_TRANSACTION request. The gateway must have metadata. */
  static MessageId readFromDecision(RemotingRequest request, Gateway gateway) {
    // A check names the native id. So can a unique key, if its message is a forwarded native one.
    MessageId namedId = MessageId.tryParse(request.getString("transactionId", ""));
    if (namedId != null
        && namedId.position() == request.getLong("commitLogOffset", namedId.position())) {
      return namedId;
    }
    long queueOffset = request.getLong("tranStateTableOffset");
    long position = request.getLong("commitLogOffset");
    if (position < 0 || queueOffset < FIRST_GROUP_OFFSET - Integer.MAX_VALUE) {
      throw new RemotingException(
          ResponseCode.INVALID_PARAMETER,
          "commitLogOffset %d and tranStateTableOffset %d were not returned by a send"
              .formatted(position, queueOffset));
    }
    return gateway.getMessageId(
        queueOffset > FIRST_GROUP_OFFSET
            ? gateway.getGroupId()
            : (int) (FIRST_GROUP_OFFSET - queueOffset),
        position);
  }
}
