import io.pomelo.client.*;
import java.util.List;

/** Runs one member of each group. Arguments: servers, run directory, process name, comma-separated groups. */
final class NativeConsumer {
  public static void main(String[] arguments) throws Exception {
    History.openFile(arguments[1] + "/history/" + arguments[2]);
    PomeloClient client = PomeloClient.builder().servers(arguments[0]).build();
    Runtime.getRuntime().addShutdownHook(new Thread(client::close));
    for (String group : arguments[3].split(",")) {
      while (true) {
        try {
          startConsumer(client.newConsumer(group), group).getTermination().whenComplete((result, error) -> {
            if (error != null) {
              History.recordEvent("terminated", group, History.describeError(error));
            }
          });
          break;
        } catch (RuntimeException e) {
          History.recordEvent("start_failed", History.describeError(e));
          History.sleepMs(500);
        }
      }
    }
    History.recordEvent("started");
    Thread.currentThread().join();
  }

  private static Consumer startConsumer(ConsumerBuilder builder, String group) {
    switch (group) {
      case "n_bulk", "n_lagging_bulk" -> builder.topics("bulk");
      case "n_red" -> builder.topic("orders", "red").topic("timers", "red").orderedByQueue();
      case "n_unordered" -> builder.topics("orders", "timers").unordered();
      default -> builder.topics("orders", "timers");
    }
    if (group.equals("n_batch") || group.endsWith("_bulk")) {
      return builder.startBatch(messages -> handleBatch(group, messages));
    }
    return builder.start(message -> {
      if (!History.recordDelivery(group, message.getProperties().get("id"), message.getTopic(), message.getKey(), message.getBody(),
          message.getQueueIndex(), message.getOffset(), message.getMessageId(), true)) {
        throw new IllegalStateException("injected handler failure");
      }
    });
  }

  private static void handleBatch(String group, List<ReceivedMessage> messages) {
    boolean isFailure = messages.stream().anyMatch(message -> History.shouldFail(group, message.getProperties().get("id"), message.getTopic()));
    StringBuilder lines = new StringBuilder();
    for (ReceivedMessage message : messages) {
      lines.append(History.formatEvent("delivery", group, message.getProperties().get("id"), message.getTopic(), message.getKey(),
          History.computeChecksum(message.getBody()), message.getQueueIndex(), message.getOffset(), message.getMessageId(),
          isFailure ? "failed" : "ok"));
    }
    History.writeLines(lines.toString());
    if (isFailure) {
      throw new IllegalStateException("injected handler failure");
    }
  }
}
