import java.util.List;
import org.apache.rocketmq.client.consumer.DefaultLitePullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.*;
import org.apache.rocketmq.common.message.MessageExt;

/** Runs one member of each group. Arguments: servers, run directory, process name, comma-separated groups. */
final class RemotingConsumer {
  public static void main(String[] arguments) throws Exception {
    History.openFile(arguments[1] + "/history/" + arguments[2]);
    try {
      for (String group : arguments[3].split(",")) {
        if (group.equals("r_lite")) {
          startLitePullConsumer(arguments[0], group);
        } else {
          startPushConsumer(arguments[0], group);
        }
      }
    } catch (Exception e) {
      // A consumer whose start has failed cannot be started again, so the runner restarts the process.
      History.recordEvent("start_failed", History.describeError(e));
      Runtime.getRuntime().halt(75);
    }
    History.recordEvent("started");
    Thread.currentThread().join();
  }

  private static void startPushConsumer(String servers, String group) throws Exception {
    DefaultMQPushConsumer consumer = new DefaultMQPushConsumer(group);
    consumer.setNamesrvAddr(servers);
    for (String topic : group.equals("r_bulk") ? List.of("bulk") : List.of("orders", "timers")) {
      consumer.subscribe(topic, group.equals("r_red") ? "red" : "*");
    }
    if (List.of("r_ordered", "r_red", "r_lagging").contains(group)) {
      consumer.registerMessageListener((MessageListenerOrderly) (messages, context) -> handleMessage(group, messages.get(0), true)
          ? ConsumeOrderlyStatus.SUCCESS : ConsumeOrderlyStatus.SUSPEND_CURRENT_QUEUE_A_MOMENT);
    } else {
      consumer.registerMessageListener((MessageListenerConcurrently) (messages, context) -> handleMessage(group, messages.get(0), true)
          ? ConsumeConcurrentlyStatus.CONSUME_SUCCESS : ConsumeConcurrentlyStatus.RECONSUME_LATER);
    }
    consumer.start();
    Runtime.getRuntime().addShutdownHook(new Thread(consumer::shutdown));
  }

  private static void startLitePullConsumer(String servers, String group) throws Exception {
    DefaultLitePullConsumer consumer = new DefaultLitePullConsumer(group);
    consumer.setNamesrvAddr(servers);
    consumer.subscribe("orders", "*");
    consumer.subscribe("timers", "*");
    consumer.start();
    new Thread(() -> {
      while (true) {
        consumer.poll().forEach(message -> handleMessage(group, message, false));
      }
    }).start();
  }

  private static boolean handleMessage(String group, MessageExt message, boolean mayFail) {
    return History.recordDelivery(group, message.getUserProperty("id"), message.getTopic(), message.getProperty("__SHARDINGKEY"),
        message.getBody(), message.getBrokerName() + "/" + message.getQueueId(), message.getQueueOffset(),
        "attempt" + (message.getReconsumeTimes() + 1), mayFail);
  }
}
