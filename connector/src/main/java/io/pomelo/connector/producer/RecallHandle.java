package io.pomelo.connector.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.CancelResult;
import io.pomelo.client.Producer;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.inspection.ClusterMessageAdmin;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.producer.TimerCanceller;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.connector.request.RefusalException.Reason;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The token with which a producer recalls a delayed message. Clients parse it for the broker name,
 * so it has RocketMQ's layout, with the native timer handle in place of the due time.
 *
 * @param copies null unless the send may have stored further timers
 */
public record RecallHandle(
    String topic,
    String brokerName,
    String timerHandle,
    String uniqueKey,
    @Nullable TimerCopies copies) {
  private static final String VERSION = "v1";
  private static final int FIELD_COUNT = 5;

  /** Far below the clients' timeout, since a recall must also work without the controller. */
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofMillis(250);

  public static RecallHandle parse(String text) {
    String[] fields;
    try {
      fields = new String(Base64.getUrlDecoder().decode(text), UTF_8).split(" ", FIELD_COUNT);
    } catch (IllegalArgumentException e) {
      fields = new String[0];
    }
    if (fields.length < FIELD_COUNT || !fields[0].equals(VERSION)) {
      throw new RefusalException(
          Reason.ILLEGAL_OPERATION, "recall handle '" + text + "' was not returned by a send");
    }
    int separatorIndex = fields[4].lastIndexOf(' ');
    TimerCopies copies =
        separatorIndex < 0 ? null : TimerCopies.tryParse(fields[4].substring(separatorIndex + 1));
    return new RecallHandle(
        fields[1],
        fields[2],
        fields[3],
        copies == null ? fields[4] : fields[4].substring(0, separatorIndex),
        copies);
  }

  public String formatText() {
    String suffix = copies == null ? "" : " " + copies.formatText();
    return Base64.getUrlEncoder()
        .encodeToString(
            String.join(" ", VERSION, topic, brokerName, timerHandle, uniqueKey + suffix)
                .getBytes(UTF_8));
  }

  /** Cancels the timer for {@code principal}, and returns the message's unique key. */
  public CompletableFuture<String> cancelTimer(
      String requestedTopic, Principal principal, ClusterClient cluster, Producer producer) {
    if (!topic.equals(requestedTopic)) {
      throw new RefusalException(
          Reason.ILLEGAL_OPERATION,
          "the recall handle belongs to topic '%s', not '%s'".formatted(topic, requestedTopic));
    }
    // A client can edit the topic in a handle, so the leader must check that of the timer.
    NamePatterns topics = principal.getPatterns(Privilege.PRODUCE);
    Function<String, CompletableFuture<CancelResult>> canceller =
        topics.matchesAllNames()
            ? producer::cancelTimerAsync
            : new TimerCanceller(cluster, topics)::cancelTimer;
    CompletableFuture<String> result = cancelTimers(List.of(timerHandle), canceller);
    TimerCopies search = copies;
    return search == null
        ? result
        : result
            .thenCompose(
                _ ->
                    ClusterMessageAdmin.createWithCachedMetadata(
                        cluster, topic, CONTROLLER_TIMEOUT))
            .thenCompose(messages -> search.findTimerHandles(messages, topic, uniqueKey))
            .thenCompose(handles -> cancelTimers(handles, canceller));
  }

  private CompletableFuture<String> cancelTimers(
      List<String> handles, Function<String, CompletableFuture<CancelResult>> canceller) {
    return LeaderRequests.mapEach(handles, canceller)
        .thenApply(
            results -> {
              if (results.contains(CancelResult.ALREADY_FIRED)) {
                throw new RefusalException(
                    Reason.ILLEGAL_OPERATION, "message " + uniqueKey + " is already due");
              }
              return uniqueKey;
            });
  }
}
