package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.rocketmq.session.TopicFilter;
import java.util.List;

/**
 * What a pull does with each message. Thread-safe.
 *
 * @param delivered the messages to return
 * @param reserved the messages that only other members of the group select. The pull stops before
 *     them.
 * @param conditionLength the total length of the SQL conditions in both
 */
record PullFilter(TopicFilter delivered, TopicFilter reserved, long conditionLength) {
  static final TopicFilter NO_MESSAGES = _ -> false;
  static final PullFilter ALL = new PullFilter(TopicFilter.ALL, NO_MESSAGES, 0);

  /** The product of the lengths of a condition and of the properties bounds the cost. */
  private static final long MAX_EVENT_LOOP_COST = 1 << 17;

  /** Added to both lengths, for the decoding of the properties and the overhead of a term. */
  private static final int MIN_LENGTH = 32;

  /** Returns a filter that stops before each message that this one does not skip. */
  PullFilter reserveDelivered() {
    return new PullFilter(
        NO_MESSAGES,
        message -> reserved.matches(message) || delivered.matches(message),
        conditionLength);
  }

  /** Returns whether examining {@code messages} takes too little time to delay other clients. */
  boolean isCheapFor(List<EncodedMessage> messages) {
    long cost = 0;
    for (int i = 0;
        conditionLength > 0 && i < messages.size() && cost <= MAX_EVENT_LOOP_COST;
        i++) {
      cost += (conditionLength + MIN_LENGTH) * (messages.get(i).getPropertiesLength() + MIN_LENGTH);
    }
    return cost <= MAX_EVENT_LOOP_COST;
  }
}
