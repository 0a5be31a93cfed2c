package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.Encoding;
import apache.rocketmq.v2.Message;
import apache.rocketmq.v2.MessageType;
import apache.rocketmq.v2.RecallMessageRequest;
import apache.rocketmq.v2.Resource;
import apache.rocketmq.v2.SendMessageRequest;
import apache.rocketmq.v2.SendMessageResponse;
import apache.rocketmq.v2.Status;
import apache.rocketmq.v2.SystemProperties;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.connector.producer.RecallHandle;
import io.pomelo.grpctests.GrpcScenario;
import io.pomelo.grpctests.StockClients;
import io.pomelo.protocol.ExpectedFailure;
import java.util.List;
import java.util.UUID;
import org.apache.rocketmq.client.apis.consumer.FilterExpression;
import org.apache.rocketmq.shaded.com.google.protobuf.ByteString;
import org.apache.rocketmq.shaded.com.google.protobuf.Timestamp;
import org.junit.jupiter.api.Test;

class RepeatedSendTest extends GrpcScenario {
  @Test
  void attemptsThroughDifferentNodesStoreOneTimer() throws Exception {
    SendMessageRequest request = createTimerRequest("");

    RecallHandle first =
        RecallHandle.parse(sendUntilStored(1, request).getEntries(0).getRecallHandle());
    RecallHandle retry =
        RecallHandle.parse(sendUntilStored(2, request).getEntries(0).getRecallHandle());

    assertThat(listTimerHandles())
        .containsExactly(first.timerHandle())
        .containsExactly(retry.timerHandle());
  }

  @Test
  void equalMessagesOfTwoClientsAreBothStored() {
    SendMessageRequest request = createTimerRequest("");

    sendUntilStored(1, request, "first", "JAVA");
    sendUntilStored(1, request, "second", "JAVA");

    assertThat(listTimerHandles()).hasSize(2);
  }

  @Test
  void equalMessagesOfNodeJsWorkersWithOneClientIdAreBothStored() {
    SendMessageRequest request = createTimerRequest("");

    sendUntilStored(1, request, "worker", "HTTP");
    sendUntilStored(2, request, "worker", "HTTP");

    assertThat(listTimerHandles()).hasSize(2);
  }

  /** Its requests are those of two workers with one client id. */
  @Test
  @ExpectedFailure(bug = "retried-stock-send-stored-twice", message = "timers of one call")
  void attemptsOfANodeJsProducerAreStoredOnce() {
    SendMessageRequest request = createTimerRequest("");
    sendUntilStored(1, request, "worker", "HTTP");
    sendUntilStored(1, request, "worker", "HTTP");

    assertThat(listTimerHandles()).as("timers of one call").hasSize(1);
  }

  /** The first connection closes before any probe, so its client may have repeated the send. */
  @Test
  void recallOfANodeJsRetryNamesTheTimerOfItsFirstAttempt() {
    SendMessageRequest request = createTimerRequest("");
    RecallHandle first =
        RecallHandle.parse(
            sendUntilStored(1, request, "worker", "HTTP").getEntries(0).getRecallHandle());
    SendMessageResponse retry = sendUntilStored(2, request, "worker", "HTTP");

    try (RawClient client = new RawClient(target.getEndpoint(2))) {
      Status status = recallTimer(client, retry);
      assertThat(status.getCode()).isEqualTo(Code.BAD_REQUEST);
      assertThat(status.getMessage()).contains(first.timerHandle());
    }
    assertThat(listTimerHandles()).containsExactly(first.timerHandle());
  }

  @Test
  void recallKeepsAnEqualTimerWhoseAcknowledgementHasArrived() {
    SendMessageRequest request = createTimerRequest("");
    try (RawClient client = new RawClient(target.getEndpoint(1))) {
      client.useClientId("worker", "HTTP");
      RecallHandle first =
          RecallHandle.parse(client.sendUntilStored(request).getEntries(0).getRecallHandle());

      assertThat(recallTimer(client, client.sendUntilStored(request)).getCode()).isEqualTo(Code.OK);
      assertThat(listTimerHandles()).containsExactly(first.timerHandle());
    }
  }

  @Test
  void halfMessageIsRefusedIfItsNodeJsProducerCannotReceiveItsCheck() {
    SendMessageRequest.Builder request = createTimerRequest("").toBuilder();
    Message.Builder half = request.getMessagesBuilder(0);
    half.getSystemPropertiesBuilder()
        .clearDeliveryTimestamp()
        .setMessageType(MessageType.TRANSACTION);
    half.setBody(ByteString.copyFrom(new byte[4 << 20]));

    try (RawClient client = new RawClient(target.getEndpoint(1))) {
      client.useNewClientId("HTTP");
      assertThat(client.createBlockingStub().sendMessage(request.build()).getStatus().getCode())
          .isEqualTo(Code.MESSAGE_BODY_TOO_LARGE);
    }
  }

  @Test
  void dueTimeInEpochSecondsIsRefused() throws Exception {
    var producer = clients.startProducer();
    var timer =
        clients
            .buildMessage("timer")
            .setDeliveryTimestamp(System.currentTimeMillis() / 1000 + 1800)
            .build();

    assertThatThrownBy(() -> producer.send(timer)).hasMessageContaining("not epoch seconds");
  }

  @Test
  void namespacesDoNotShareATopic() {
    sendUntilStored(1, createTimerRequest("production"));
    try (RawClient client = new RawClient(target.getEndpoint(1))) {
      assertThat(
              client
                  .createBlockingStub()
                  .sendMessage(createTimerRequest("staging"))
                  .getStatus()
                  .getCode())
          .as("send of a second namespace")
          .isIn(Code.BAD_REQUEST, Code.TOPIC_NOT_FOUND);
    }
  }

  @Test
  void stockClientsOfASecondNamespaceAreRefusedTheTopicAndTheGroup() throws Exception {
    clients.configuration.setNamespace("production");
    clients.startProducer().send(clients.buildMessage("paid").build());
    StockClients.receiveMessages(clients.startSimpleConsumer(), 1, StockClients.TIMEOUT);
    String stagingTopic = clients.topic + "-staging";
    createTopic(stagingTopic, 2, "MIXED");
    clients.configuration.setNamespace("staging");

    assertThatThrownBy(clients::startSimpleConsumer)
        .hasStackTraceContaining("topic '%s' belongs to namespace 'production'", clients.topic);
    var consumer =
        clients.startSimpleConsumer(clients.group, stagingTopic, FilterExpression.SUB_ALL);
    assertThatThrownBy(() -> consumer.receive(1, StockClients.TIMEOUT))
        .hasMessageContaining("group '%s' belongs to namespace 'production'", clients.group);
  }

  private Status recallTimer(RawClient client, SendMessageResponse response) {
    return client
        .createBlockingStub()
        .recallMessage(
            RecallMessageRequest.newBuilder()
                .setTopic(Resource.newBuilder().setName(clients.topic))
                .setRecallHandle(response.getEntries(0).getRecallHandle())
                .build())
        .getStatus();
  }

  private List<String> listTimerHandles() {
    try (PomeloClient client =
        PomeloClient.builder().servers(target.getCluster().getServers()).build()) {
      return client
          .newAdminClient()
          .getMessages()
          .findScheduledTimers(MessageQuery.ALL.withTopic(clients.topic))
          .readPage(10)
          .stream()
          .map(MessageDetails::timerHandle)
          .toList();
    }
  }

  private SendMessageRequest createTimerRequest(String namespace) {
    return SendMessageRequest.newBuilder()
        .addMessages(
            Message.newBuilder()
                .setTopic(
                    Resource.newBuilder().setResourceNamespace(namespace).setName(clients.topic))
                .setBody(ByteString.copyFromUtf8("timer"))
                .setSystemProperties(
                    SystemProperties.newBuilder()
                        .setMessageId(UUID.randomUUID().toString())
                        .setMessageType(MessageType.DELAY)
                        .setBodyEncoding(Encoding.IDENTITY)
                        .setDeliveryTimestamp(
                            Timestamp.newBuilder()
                                .setSeconds(System.currentTimeMillis() / 1000 + 600))))
        .build();
  }

  private SendMessageResponse sendUntilStored(int nodeId, SendMessageRequest request) {
    return sendUntilStored(nodeId, request, clients.group, "JAVA");
  }

  private SendMessageResponse sendUntilStored(
      int nodeId, SendMessageRequest request, String clientId, String language) {
    try (RawClient client = new RawClient(target.getEndpoint(nodeId))) {
      client.useClientId(clientId, language);
      return client.sendUntilStored(request);
    }
  }
}
