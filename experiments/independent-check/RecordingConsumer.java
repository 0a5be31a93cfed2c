import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.time.Duration;
import java.util.List;

/** A group member that records every handler call. Arguments: servers, history file, group. */
final class RecordingConsumer {
  public static void main(String[] arguments) throws Exception {
    History history = new History(arguments[1]);
    String group = arguments[2];
    PomeloClient client = NativeClients.createClient(arguments[0]);
    ConsumerBuilder builder =
        client.newConsumer(group).retryBackoff(Duration.ofMillis(20), Duration.ofMillis(500));
    switch (group) {
      case "ordered", "batched", "replay" -> builder.topics("orders", "payments", "timers", "invoices").ordered();
      case "filtered" -> builder.topic("orders", "red").orderedByQueue();
      case "unordered" -> builder.topics("orders", "payments").unordered().deadLetterAfter(4);
      case "timing" -> builder.topics("timers").orderedByQueue();
      case "dead" -> builder.topics("%DLQ%unordered");
      default -> throw new IllegalArgumentException("unknown consumer group: " + group);
    }
    Consumer consumer = null;
    while (consumer == null) {
      try {
        consumer = group.equals("batched")
            ? builder.startBatch(messages -> handleMessages(history, group, messages))
            : builder.start(message -> handleMessages(history, group, List.of(message)));
      } catch (PomeloException e) {
        // An outage can outlast the request timeout.
        if (e.getErrorCode() != ErrorCode.TIMEOUT) {
          throw e;
        }
        e.printStackTrace();
      }
    }
    consumer.getTermination().join();
  }

  /** Stops at the first failure. The messages before it are "aborted": seen, but not acknowledged. */
  private static void handleMessages(History history, String group, List<ReceivedMessage> messages) {
    int failureIndex = 0;
    while (failureIndex < messages.size() && !shouldFail(group, messages.get(failureIndex))) {
      failureIndex++;
    }
    if (failureIndex == messages.size()) {
      history.recordEvents(messages.stream().map(message -> listFields(message, "handled")).toList());
      return;
    }
    ReceivedMessage failed = messages.get(failureIndex);
    history.recordEvents(messages.stream().limit(failureIndex + 1)
        .map(message -> listFields(message, message == failed ? "failed" : "aborted")).toList());
    throw new IllegalStateException("injected handler failure for message " + getNumber(failed));
  }

  private static Object[] listFields(ReceivedMessage message, String status) {
    return new Object[] {
      getNumber(message), message.getTopic(), message.getKey(), message.getTag(),
      History.computeChecksum(message.getBody()), message.getMessageId(),
      message.getQueueIndex(), message.getOffset(), status
    };
  }

  private static long getNumber(ReceivedMessage message) {
    return Long.parseLong(message.getProperties().getOrDefault("number", "-1"));
  }

  private static boolean shouldFail(String group, ReceivedMessage message) {
    long number = getNumber(message);
    boolean isTransientFailure = number % 499 == 0 && message.getAttempt() < 3;
    long ageMs = System.currentTimeMillis() - message.getCreatedAtMs();
    return switch (group) {
      case "ordered", "batched" -> isTransientFailure || (number % 5003 == 0 && ageMs < 6000);
      case "filtered" -> isTransientFailure;
      // 1009 is DEAD_LETTER_MODULUS in checker.py.
      case "unordered" -> isTransientFailure || number % 1009 == 0;
      default -> false;
    };
  }
}
