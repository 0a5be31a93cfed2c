package io.pomelo.client;

import io.pomelo.protocol.metadata.TransactionOrder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Topic settings to change. A null one keeps its current value, or its default in a new topic. */
public record TopicSettings(
    @Nullable Duration retention, @Nullable TransactionOrder transactionOrder) {
  public static final TopicSettings NONE = new TopicSettings(null, null);

  public TopicSettings withRetention(Duration retention) {
    return new TopicSettings(retention, transactionOrder);
  }

  public TopicSettings withTransactionOrder(TransactionOrder transactionOrder) {
    return new TopicSettings(retention, transactionOrder);
  }
}
