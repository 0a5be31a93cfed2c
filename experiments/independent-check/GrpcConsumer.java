import java.util.Map;
import org.apache.rocketmq.client.apis.consumer.ConsumeResult;
import org.apache.rocketmq.client.apis.consumer.FilterExpression;
import org.apache.rocketmq.client.java.message.MessageViewImpl;

/** A stock gRPC push consumer that records every listener call. Arguments: endpoints, history file, group. */
final class GrpcConsumer {
  public static void main(String[] arguments) throws Exception {
    History history = new History(arguments[1]);
    String group = arguments[2];
    FilterExpression all = FilterExpression.SUB_ALL;
    Map<String, FilterExpression> subscriptions = switch (group) {
      case "grpc_ordered" -> Map.of("orders", all, "payments", all, "timers", all, "invoices", all);
      case "grpc_filtered" -> Map.of("orders", new FilterExpression("red"));
      case "grpc_timing" -> Map.of("timers", all);
      default -> throw new IllegalArgumentException("unknown consumer group: " + group);
    };
    while (true) {
      try {
        GrpcProducer.PROVIDER.newPushConsumerBuilder()
            .setClientConfiguration(GrpcProducer.createConfiguration(arguments[0]))
            .setConsumerGroup(group)
            .setSubscriptionExpressions(subscriptions)
            .setMessageListener(message -> handleMessage(history, (MessageViewImpl) message, !group.equals("grpc_timing")))
            .build();
        Thread.currentThread().join();
      } catch (IllegalStateException e) {
        e.printStackTrace(); // The client's start fails during a node fault.
        Thread.sleep(1000);
      }
    }
  }

  private static ConsumeResult handleMessage(History history, MessageViewImpl message, boolean mayFail) {
    long number = Long.parseLong(message.getProperties().getOrDefault("number", "-1"));
    boolean isFailure = mayFail && number % 499 == 0 && message.getDeliveryAttempt() < 2;
    byte[] body = new byte[message.getBody().remaining()];
    message.getBody().get(body);
    history.recordEvent(
        number, message.getTopic(), message.getMessageGroup().orElse(null), message.getTag().orElse(null),
        History.computeChecksum(body), message.getMessageId(), "unknown", message.getOffset(),
        isFailure ? "failed" : "handled");
    return isFailure ? ConsumeResult.FAILURE : ConsumeResult.SUCCESS;
  }
}
