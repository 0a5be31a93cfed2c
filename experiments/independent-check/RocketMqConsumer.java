import java.util.List;
import java.util.Objects;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.ConsumeOrderlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.consumer.listener.MessageListenerOrderly;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageExt;

/** A stock push consumer that records every listener call. Arguments: name servers, history file, group. */
final class RocketMqConsumer {
  public static void main(String[] arguments) throws Exception {
    History history = new History(arguments[1]);
    String group = arguments[2];
    DefaultMQPushConsumer consumer = new DefaultMQPushConsumer(group, RocketMqProducer.createSigner());
    RocketMqProducer.applyDocumentedSettings(consumer, arguments[0]);
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    switch (group) {
      case "rocketmq_ordered" -> {
        for (String topic : List.of("orders", "payments", "timers", "invoices")) {
          consumer.subscribe(topic, "*");
        }
      }
      case "rocketmq_filtered" -> consumer.subscribe("orders", "red");
      case "rocketmq_timing" -> consumer.subscribe("timers", "*");
      default -> throw new IllegalArgumentException("unknown consumer group: " + group);
    }
    // With the default batch size, each call has one message.
    if (group.equals("rocketmq_ordered")) {
      consumer.setSuspendCurrentQueueTimeMillis(20);
      consumer.registerMessageListener((MessageListenerOrderly) (messages, context) ->
          handleMessage(history, messages.getFirst(), true)
              ? ConsumeOrderlyStatus.SUCCESS
              : ConsumeOrderlyStatus.SUSPEND_CURRENT_QUEUE_A_MOMENT);
    } else {
      consumer.registerMessageListener((MessageListenerConcurrently) (messages, context) -> {
        context.setDelayLevelWhenNextConsume(1);
        return handleMessage(history, messages.getFirst(), group.equals("rocketmq_filtered"))
            ? ConsumeConcurrentlyStatus.CONSUME_SUCCESS
            : ConsumeConcurrentlyStatus.RECONSUME_LATER;
      });
    }
    consumer.start();
    Thread.currentThread().join();
  }

  private static boolean handleMessage(History history, MessageExt message, boolean mayFail) {
    long number = Long.parseLong(Objects.requireNonNullElse(message.getProperty("number"), "-1"));
    boolean isFailure = mayFail && number % 499 == 0 && message.getReconsumeTimes() < 2;
    history.recordEvent(
        number, message.getTopic(), message.getProperty(RocketMqProducer.KEY_PROPERTY), message.getTags(),
        History.computeChecksum(Objects.requireNonNullElse(message.getBody(), new byte[0])),
        message.getMsgId(), message.getBrokerName() + "/" + message.getQueueId(), message.getQueueOffset(),
        isFailure ? "failed" : "handled");
    return !isFailure;
  }
}
