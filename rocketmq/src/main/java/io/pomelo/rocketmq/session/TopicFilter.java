package io.pomelo.rocketmq.session;

import io.pomelo.client.filter.SqlFilter;
import io.pomelo.protocol.PomeloException;
import io.pomelo.rocketmq.message.EncodedMessage;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/** Selects the messages of one subscription, by tag or by a SQL92 condition. */
@FunctionalInterface
public interface TopicFilter {
  TopicFilter ALL = _ -> true;

  boolean matches(EncodedMessage message);

  /** Returns whether clients evaluate expressions of {@code type} themselves too. */
  static boolean isTagType(String type) {
    return type.isEmpty() || type.equals("TAG");
  }

  /** Compiles {@code expression}, or throws SUBSCRIPTION_PARSE_FAILED. */
  static TopicFilter parse(String type, String expression) {
    if (isTagType(type)) {
      Set<String> tags =
          Arrays.stream(expression.split("\\|\\|", -1))
              .map(String::trim)
              .filter(tag -> !tag.isEmpty())
              .collect(Collectors.toSet());
      return tags.isEmpty() || expression.equals("*")
          ? ALL
          : message -> tags.contains(message.getTag());
    }
    if (!type.equals("SQL92")) {
      throw new RemotingException(
          ResponseCode.SUBSCRIPTION_PARSE_FAILED,
          "expressionType is '" + type + "', not TAG or SQL92");
    }
    try {
      SqlFilter filter = SqlFilter.parse(expression);
      return message -> filter.matches(message.getTag(), message.decodeProperties());
    } catch (PomeloException e) {
      throw new RemotingException(ResponseCode.SUBSCRIPTION_PARSE_FAILED, e.getMessage());
    }
  }
}
