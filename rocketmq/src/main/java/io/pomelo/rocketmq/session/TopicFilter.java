package io.pomelo.rocketmq.session;

import io.pomelo.client.filter.SqlFilter;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.connector.settings.FilterExpression;
import io.pomelo.protocol.PomeloException;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.Set;

/** Selects the messages of one subscription, by tag or by a SQL92 condition. */
@FunctionalInterface
public interface TopicFilter {
  TopicFilter ALL = _ -> true;

  boolean matches(EncodedMessage message);

  /** Returns whether every message matches that is not addressed to another group. */
  default boolean selectsAll() {
    return equals(ALL);
  }

  /** Compiles {@code expression}, or throws SUBSCRIPTION_PARSE_FAILED. */
  static TopicFilter parse(FilterExpression expression) {
    if (expression.isTagType()) {
      Set<String> tags = expression.parseTags();
      return tags.isEmpty() ? ALL : message -> tags.contains(message.getTag());
    }
    if (!expression.type().equals("SQL92")) {
      throw new RemotingException(
          ResponseCode.SUBSCRIPTION_PARSE_FAILED,
          "expressionType is '" + expression.type() + "', not TAG or SQL92");
    }
    try {
      SqlFilter filter = SqlFilter.parseRocketMq(expression.text());
      return message -> filter.matches(message.getTag(), message.decodeProperties());
    } catch (PomeloException e) {
      throw new RemotingException(ResponseCode.SUBSCRIPTION_PARSE_FAILED, e.getMessage());
    }
  }
}
