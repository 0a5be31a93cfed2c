package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.stock.RemotingChannel;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import io.pomelo.simulation.stock.StockConsumer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** One Remoting connection, whose methods run the scenario until the response has arrived. */
final class ScriptedRemotingClient {
  private static final int LITE_PULL_WITH_SUBSCRIPTION_FLAGS = 20;
  private static final int QUEUE_OFFSET_INDEX = 20;

  /** The names in a request. An empty {@code brokerName} is omitted, as before client 4.9.5. */
  record Subscriber(String group, ConsumerKind kind, String topic, String brokerName) {}

  /** {@code number} is the argument of {@link StockConsumer#formatBody}. */
  record Delivery(long offset, int number) {}

  final RemotingChannel channel;
  private final Scenario scenario;
  private final ScriptedClient application;
  private int lastOpaque;

  ScriptedRemotingClient(Scenario scenario, ScriptedClient application, Machine node) {
    this.scenario = scenario;
    this.application = application;
    channel = new RemotingChannel(application.process.getRuntime(), node);
  }

  static List<Delivery> listDeliveries(Response response) {
    List<Delivery> deliveries = new ArrayList<>();
    for (ByteBuf body = response.body().duplicate(); body.isReadable(); ) {
      ByteBuf message = body.readSlice(body.getInt(body.readerIndex()));
      deliveries.add(
          new Delivery(
              message.getLong(QUEUE_OFFSET_INDEX),
              StockConsumer.parseBody(message.toString(ISO_8859_1))));
    }
    return deliveries;
  }

  void sendHeartbeat(String clientId, String messageModel, List<Subscriber> subscribers) {
    String entries =
        subscribers.stream()
            .map(subscriber -> formatConsumerData(subscriber, messageModel))
            .collect(Collectors.joining(","));
    String body = "{\"clientID\":\"%s\",\"consumerDataSet\":[%s]}".formatted(clientId, entries);
    checkSuccess(scenario.awaitResult(startRequest(RequestCode.HEART_BEAT, Map.of(), body)));
  }

  /** {@code code} is a query for the group's offset, or for a bound of the queue. */
  long queryOffset(RequestCode code, Subscriber subscriber, int queueNumber) {
    return checkSuccess(sendRequest(code, createFields(subscriber, queueNumber))).getLong("offset");
  }

  void commitOffset(Subscriber subscriber, int queueNumber, long offset) {
    Map<String, String> fields = createFields(subscriber, queueNumber);
    fields.put("commitOffset", Long.toString(offset));
    checkSuccess(sendRequest(RequestCode.UPDATE_CONSUMER_OFFSET, fields));
  }

  boolean tryLock(String clientId, Subscriber subscriber, int queueNumber) {
    return changeLock(RequestCode.LOCK_BATCH_MQ, clientId, subscriber, queueNumber)
        .body()
        .toString(ISO_8859_1)
        .contains(subscriber.topic());
  }

  void releaseLock(String clientId, Subscriber subscriber, int queueNumber) {
    changeLock(RequestCode.UNLOCK_BATCH_MQ, clientId, subscriber, queueNumber);
  }

  private Response changeLock(
      RequestCode code, String clientId, Subscriber subscriber, int queueNumber) {
    String body =
        """
        {"consumerGroup":"%s","clientId":"%s",\
        "mqSet":[{"topic":"%s","brokerName":"%s","queueId":%d}]}\
        """
            .formatted(
                subscriber.group(),
                clientId,
                subscriber.topic(),
                subscriber.brokerName(),
                queueNumber);
    return checkSuccess(scenario.awaitResult(startRequest(code, Map.of(), body)));
  }

  Response pullMessages(Subscriber subscriber, int queueNumber, long offset, int maxCount) {
    return scenario.awaitResult(startPull(subscriber, queueNumber, offset, maxCount));
  }

  CompletableFuture<Response> startPull(
      Subscriber subscriber, int queueNumber, long offset, int maxCount) {
    Map<String, String> fields = createFields(subscriber, queueNumber);
    fields.put("queueOffset", Long.toString(offset));
    fields.put("maxMsgNums", Integer.toString(maxCount));
    if (subscriber.kind() == ConsumerKind.LITE_PULL) {
      fields.put("sysFlag", Integer.toString(LITE_PULL_WITH_SUBSCRIPTION_FLAGS));
      fields.put("subscription", "*");
    }
    return startRequest(RequestCode.PULL_MESSAGE, fields, "");
  }

  Response sendRequest(RequestCode code, Map<String, String> fields) {
    return scenario.awaitResult(startRequest(code, fields, ""));
  }

  CompletableFuture<Response> startRequest(
      RequestCode code, Map<String, String> fields, String body) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    int opaque = ++lastOpaque;
    application
        .process
        .getRuntime()
        .execute(
            () -> channel.sendRequest(code.getCode(), opaque, fields, body, response::complete));
    return response;
  }

  private static String formatConsumerData(Subscriber subscriber, String messageModel) {
    return """
    {"groupName":"%s","consumeType":"%s","messageModel":"%s",\
    "consumeFromWhere":"CONSUME_FROM_LAST_OFFSET",\
    "subscriptionDataSet":[{"topic":"%s","subString":"*"}]}\
    """
        .formatted(
            subscriber.group(),
            subscriber.kind() == ConsumerKind.PUSH ? "CONSUME_PASSIVELY" : "CONSUME_ACTIVELY",
            messageModel,
            subscriber.topic());
  }

  private static Response checkSuccess(Response response) {
    assertThat(response.code()).as("response code").isEqualTo(ResponseCode.SUCCESS);
    return response;
  }

  static Map<String, String> createFields(Subscriber subscriber, int queueNumber) {
    Map<String, String> fields = new HashMap<>();
    fields.put("consumerGroup", subscriber.group());
    fields.put("topic", subscriber.topic());
    fields.put("queueId", Integer.toString(queueNumber));
    if (!subscriber.brokerName().isEmpty()) {
      fields.put("bname", subscriber.brokerName());
    }
    return fields;
  }
}
