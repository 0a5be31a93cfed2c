package io.pomelo.rocketmq.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.CancelResult;
import io.pomelo.client.Producer;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.producer.TimerCanceller;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;

/**
 * The token with which a producer recalls a delayed message. Clients parse it for the broker name,
 * so it has RocketMQ's layout, with the native timer handle in place of the due time.
 */
public record RecallHandle(String topic, String brokerName, String timerHandle, String uniqueKey) {
  private static final String VERSION = "v1";
  private static final int FIELD_COUNT = 5;

  public static RecallHandle parse(String text) {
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

  public String formatText() {
    return Base64.getUrlEncoder()
        .encodeToString(
            String.join(" ", VERSION, topic, brokerName, timerHandle, uniqueKey).getBytes(UTF_8));
  }

  /** Cancels the timer for {@code principal}, and returns the message's unique key. */
  public CompletableFuture<String> cancelTimer(
      String requestedTopic, Principal principal, ClusterClient cluster, Producer producer) {
    if (!topic.equals(requestedTopic)) {
      throw new RemotingException(
          ResponseCode.ILLEGAL_OPERATION,
          "the recall handle belongs to topic '%s', not '%s'".formatted(topic, requestedTopic));
    }
    // A client can edit the topic in a handle, so the leader must check that of the timer.
    NamePatterns topics = principal.getPatterns(Privilege.PRODUCE);
    return (topics.matchesAllNames()
            ? producer.cancelTimerAsync(timerHandle)
            : new TimerCanceller(cluster, topics).cancelTimer(timerHandle))
        .thenApply(
            result -> {
              if (result != CancelResult.CANCELLED) {
                throw new RemotingException(
                    ResponseCode.ILLEGAL_OPERATION, "message " + uniqueKey + " is already due");
              }
              return uniqueKey;
            });
  }
}
