import java.util.List;
import java.util.Set;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.producer.*;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;

final class RemotingProducer extends Workload implements TransactionListener {
  private static final Set<Integer> REFUSAL_CODES = Set.of(13, 14, 17, 7401);
  private TransactionMQProducer producer;

  public static void main(String[] arguments) throws Exception {
    new RemotingProducer().runWorkload(arguments);
  }

  @Override
  void connect(String servers) throws Exception {
    producer = new TransactionMQProducer("remoting_producers");
    producer.setNamesrvAddr(servers);
    producer.setTransactionListener(this);
    // The first route query of a cold client takes over a second, which the first sends would lack.
    producer.setTopics(List.of("orders", "timers", "bulk"));
    producer.start();
  }

  private static Message buildMessage(Request request) {
    Message message = new Message(request.topic(), request.tag(), request.body());
    message.putUserProperty("id", request.id());
    message.putUserProperty("__SHARDINGKEY", request.key());
    if (request.delayMs() == 1000 || request.delayMs() == 5000) {
      message.setDelayTimeLevel(request.delayMs() == 1000 ? 1 : 2);
    } else if (request.delayMs() > 0) {
      message.setDelayTimeMs(request.delayMs());
    } else if (request.dueMs() > 0) {
      message.setDeliverTimeMs(request.dueMs());
    }
    return message;
  }

  private static void recordFailure(Request request, Throwable error) {
    String outcome = "unknown";
    Throwable root = error;
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      root = cause;
      if (cause instanceof MQBrokerException refusal && REFUSAL_CODES.contains(refusal.getResponseCode())) {
        outcome = "refused";
      }
    }
    History.recordEvent("result", request.id(), outcome, History.describeError(root));
  }

  @Override
  String sendMessage(Request request) {
    try {
      SendResult result = producer.send(buildMessage(request));
      History.recordEvent("result", request.id(), result.getSendStatus() == SendStatus.SEND_OK ? "acknowledged" : "weak", result.getOffsetMsgId());
      return result.getRecallHandle();
    } catch (Exception e) {
      recordFailure(request, e);
      History.sleepMs(5);
      return null;
    }
  }

  @Override
  void runTransaction(String key) {
    Request request = createRequest("orders", key, 0, 0, "self");
    try {
      producer.sendMessageInTransaction(buildMessage(request), null);
    } catch (Exception e) {
      recordFailure(request, e);
    }
  }

  @Override
  public LocalTransactionState executeLocalTransaction(Message message, Object argument) {
    String id = message.getUserProperty("id");
    History.recordEvent("result", id, "acknowledged", message.getTransactionId());
    History.sleepMs(nextInt(20));
    LocalTransactionState state = convertState(resolveLedger(id, nextInt(4) > 0));
    return nextInt(100) < 5 ? LocalTransactionState.UNKNOW : state;
  }

  @Override
  public LocalTransactionState checkLocalTransaction(MessageExt message) {
    return convertState(answerCheck(message.getUserProperty("id")));
  }

  private static LocalTransactionState convertState(boolean isCommitted) {
    return isCommitted ? LocalTransactionState.COMMIT_MESSAGE : LocalTransactionState.ROLLBACK_MESSAGE;
  }

  @Override
  String cancelTimer(String handle) {
    try {
      producer.recallMessage("timers", handle);
      return "cancelled";
    } catch (Exception e) {
      return History.describeError(e);
    }
  }
}
