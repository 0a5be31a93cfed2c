package io.pomelo.rocketmq.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.Base64;

/**
 * The token with which a producer recalls a delayed message. Clients parse it for the broker name,
 * so it has RocketMQ's layout, with the native timer handle in place of the due time.
 */
record RecallHandle(String topic, String brokerName, String timerHandle, String uniqueKey) {
  private static final String VERSION = "v1";
  private static final int FIELD_COUNT = 5;

  static RecallHandle parse(String text) {
    String[] fields;
    try {
      fields = new String(Base64.getUrlDecoder().decode(text), UTF_8).split(" ", FIELD_COUNT);
    } catch (IllegalArgumentException e) {
      fields = new String[0];
    }
    if (fields.length < FIELD_COUNT || !fields[0].equals(VERSION)) {
      throw new RemotingException(
          ResponseCode.ILLEGAL_OPERATION,
          "recall handle '" + text + "' was not returned by a send");
    }
    return new RecallHandle(fields[1], fields[2], fields[3], fields[4]);
  }

  String formatText() {
    return Base64.getUrlEncoder()
        .encodeToString(
            String.join(" ", VERSION, topic, brokerName, timerHandle, uniqueKey).getBytes(UTF_8));
  }
}
