import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import java.time.Duration;

/** A group member that records every handler call. Arguments: servers, history file, group. */
final class RecordingConsumer {
  public static void main(String[] arguments) throws Exception {
    History history = new History(arguments[1]);
    String group = arguments[2];
    PomeloClient client = PomeloClient.builder().servers(arguments[0]).build();
    ConsumerBuilder builder =
        client.newConsumer(group).retryBackoff(Duration.ofMillis(20), Duration.ofMillis(500));
    switch (group) {
      case "ordered" -> builder.topics("orders", "payments", "timers").ordered();
      case "filtered" -> builder.topic("orders", "red").orderedByQueue();
      case "unordered" -> builder.topics("orders", "payments").unordered().deadLetterAfter(4);
      case "timing" -> builder.topics("timers").orderedByQueue();
      case "dead" -> builder.topics("%DLQ%unordered");
      default -> throw new IllegalArgumentException("unknown consumer group: " + group);
    }
    builder.start(message -> handleMessage(history, group, message)).getTermination().join();
  }

  private static void handleMessage(History history, String group, ReceivedMessage message) {
    long number = Long.parseLong(message.getProperties().getOrDefault("number", "-1"));
    boolean isFailure = shouldFail(group, number, message);
    history.recordEvent(
        number, message.getTopic(), message.getKey(), message.getTag(),
        History.computeChecksum(message.getBody()), message.getMessageId(),
        message.getQueueIndex(), message.getOffset(), isFailure ? "failed" : "handled");
    if (isFailure) {
      throw new IllegalStateException("injected handler failure for message " + number);
    }
  }

  private static boolean shouldFail(String group, long number, ReceivedMessage message) {
    boolean isTransientFailure = number % 499 == 0 && message.getAttempt() < 3;
    long ageMs = System.currentTimeMillis() - message.getCreatedAtMs();
    return switch (group) {
      case "ordered" -> isTransientFailure || (number % 5003 == 0 && ageMs < 6000);
      case "filtered" -> isTransientFailure;
      // 1009 is DEAD_LETTER_MODULUS in checker.py.
      case "unordered" -> isTransientFailure || number % 1009 == 0;
      default -> false;
    };
  }
}
