package io.pomelo.compatibility.latest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ProducerOptions;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.compression.CompressionType;
import org.apache.rocketmq.common.compression.CompressorFactory;
import org.apache.rocketmq.common.message.MessageDecoder;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.apache.rocketmq.remoting.protocol.ResponseCode;
import org.apache.rocketmq.remoting.protocol.SerializeType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Sequences of requests that stock clients produce only under faults, sent to the nodes of group 0.
 */
class RequestSequenceTest extends Scenario {
  private static final int COMMIT = 8;
  private static final int ROLLBACK = 12;

  private final Map<String, ?> queueFields =
      Map.of("consumerGroup", group, "topic", topic, "queueId", 0);
  private RawClient first;
  private RawClient second;
  private DefaultMQProducer producer;

  @BeforeEach
  void openClients() throws Exception {
    first = addResource(new RawClient(0));
    second = addResource(new RawClient(1));
    producer = createTopic(1);
  }

  @Test
  void everyNodeStoresPipelinedSendsInArrivalOrder() throws Exception {
    List<String> bodies = createBodies(600);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      RawClient client = addResource(new RawClient(nodeId));
      for (String body : bodies.subList(200 * nodeId, 200 * (nodeId + 1))) {
        RemotingCommand send = createSend(body, "");
        send.setSerializeTypeCurrentRPC(nodeId == 0 ? SerializeType.JSON : SerializeType.ROCKETMQ);
        client.writeRequest(send);
      }
      for (int i = 0; i < 200; i++) {
        assertSuccess(client.readResponse());
      }
    }
    assertThat(getBodies(readTopic(topic, bodies.size()))).isEqualTo(bodies);
  }

  @Test
  void lockOutlivesItsConnectionAndGuardsTheOffset() throws Exception {
    for (String body : createBodies(5)) {
      assertSuccess(first.invokeRequest(createSend(body, "")));
    }
    assertThat(tryLock(first, "holder")).isTrue();
    sendHeartbeat(first, "holder");
    commitOffset(first, 2);
    commitOffset(first, 1);
    first.close();

    assertThat(tryLock(second, "other")).isFalse();
    assertThat(second.invokeRequest(createCommit(4)).getCode())
        .isEqualTo(ResponseCode.ILLEGAL_OPERATION);
    assertThat(queryOffset(second).getExtFields()).containsEntry("offset", "2");

    RawClient reconnected = addResource(new RawClient(2));
    assertSuccess(
        reconnected.invokeRequest(RequestCode.UNLOCK_BATCH_MQ, Map.of(), createLockBody("holder")));
    assertThat(tryLock(second, "other")).isTrue();
  }

  @Test
  void successorStartsAtTheOffsetThatFollowedTheUnlock() throws Exception {
    for (String body : createBodies(5)) {
      assertSuccess(first.invokeRequest(createSend(body, "")));
    }
    assertThat(tryLock(first, "holder")).isTrue();
    assertThat(queryOffset(first).getExtFields()).containsEntry("offset", "0");

    assertSuccess(
        first.invokeRequest(RequestCode.UNLOCK_BATCH_MQ, Map.of(), createLockBody("holder")));
    writeOneWayCommit(first, 5);

    awaitAssertion(() -> assertThat(tryLock(second, "successor")).isTrue());
    assertThat(queryOffset(second).getExtFields()).containsEntry("offset", "5");
  }

  @Test
  void consumerCommitsBackwardBeforeItsFirstHeartbeat() throws Exception {
    for (String body : createBodies(5)) {
      assertSuccess(first.invokeRequest(createSend(body, "")));
    }
    commitOffset(first, 5);

    writeOneWayCommit(second, 3);

    assertThat(queryOffset(second).getExtFields()).containsEntry("offset", "3");
  }

  @Test
  void costlyFilterContinuesUntilItFindsItsMessage() throws Exception {
    String properties = "text\1" + "ab".repeat(15_000);
    for (String body : createBodies(8)) {
      assertSuccess(first.invokeRequest(createSend(body, properties)));
    }
    assertSuccess(first.invokeRequest(createSend("match", "text\1ab7!")));
    String condition =
        IntStream.range(0, 300)
            .mapToObj(i -> "text CONTAINS 'ab" + i + "!'")
            .collect(Collectors.joining(" OR "));

    RemotingCommand response;
    long offset = 0;
    do {
      RemotingCommand pull = createPull(offset, 0);
      Map.of("sysFlag", "4", "expressionType", "SQL92", "subscription", condition)
          .forEach(pull::addExtField);
      response = first.invokeRequest(pull);
      offset = Long.parseLong(response.getExtFields().get("nextBeginOffset"));
    } while (response.getCode() == ResponseCode.PULL_RETRY_IMMEDIATELY);

    assertThat(getBodies(MessageDecoder.decodes(ByteBuffer.wrap(response.getBody()))))
        .containsExactly("match");
  }

  @Test
  void newGroupOfALongQueueKeepsTheOffsetOfItsFirstPull() throws Exception {
    MessageQueue queue = producer.fetchPublishMessageQueues(topic).getFirst();
    for (int i = 0; i < 101; i++) {
      producer.send(createBodies(1000).stream().map(this::createMessage).toList(), queue);
    }
    assertThat(tryLock(first, "holder")).isTrue();
    assertThat(queryOffset(first).getCode()).isEqualTo(ResponseCode.QUERY_NOT_FOUND);

    assertSuccess(first.invokeRequest(createPull(100_500, 0)));
    assertThat(queryOffset(first).getExtFields()).containsEntry("offset", "100500");
  }

  @Test
  void longPollEndsAtItsTimeoutOrWithTheNextMessage() throws Exception {
    long startNanos = System.nanoTime();
    assertThat(first.invokeRequest(createPull(0, 300)).getCode())
        .isEqualTo(ResponseCode.PULL_NOT_FOUND);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(300));

    first.writeRequest(createPull(0, 25_000));
    second.writeRequest(createPull(0, 25_000));
    producer.send(createMessage("awaited"), producer.fetchPublishMessageQueues(topic).getFirst());
    for (RawClient client : List.of(first, second)) {
      assertThat(
              getBodies(MessageDecoder.decodes(ByteBuffer.wrap(client.readResponse().getBody()))))
          .containsExactly("awaited");
    }
  }

  @Test
  void busyMasterSendsPushConsumersToAFollowerThatCommitsTheirOffsets() throws Exception {
    MessageQueue queue = producer.fetchPublishMessageQueues(topic).getFirst();
    producer.send(createBodies(1000).stream().map(this::createMessage).toList(), queue);
    int leaderId = TestCluster.getCluster().awaitLeader(0);
    RawClient master = addResource(new RawClient(leaderId));
    RawClient follower = addResource(new RawClient((leaderId + 1) % 3));
    sendHeartbeat(master, "member");
    sendHeartbeat(follower, "member");
    RemotingCommand pull = createPull(0, 0);
    pull.addExtField("maxMsgNums", "1000");
    awaitAssertion(
        () -> {
          for (int i = 0; i < 20; i++) {
            master.invokeRequest(pull);
          }
          assertThat(master.invokeRequest(pull).getExtFields().get("suggestWhichBrokerId"))
              .isIn("1", "2");
        });

    pull.addExtField("commitOffset", "7");
    assertSuccess(follower.invokeRequest(pull));
    assertThat(queryOffset(follower).getExtFields()).containsEntry("offset", "7");
  }

  @Test
  void memberListIsAnErrorUntilTheCallerIsInIt() throws Exception {
    sendHeartbeat(first, "known");
    RawClient newcomer = addResource(new RawClient(0));
    assertThat(listMembers(newcomer).getCode()).isNotZero();
    sendHeartbeat(newcomer, "new");
    assertThat(listMembers(newcomer).getBody()).asString(UTF_8).contains("\"known\"", "\"new\"");
    assertThat(first.readServerRequest().getCode())
        .isEqualTo(RequestCode.NOTIFY_CONSUMER_IDS_CHANGED);
    newcomer.close();
    awaitAssertion(
        () -> assertThat(listMembers(first).getBody()).asString(UTF_8).doesNotContain("\"new\""));
  }

  @Test
  void onlyValidCompressedBodiesAreStored() throws Exception {
    for (CompressionType type : CompressionType.values()) {
      RemotingCommand send = createSend("not compressed", "");
      send.addExtField("f", Integer.toString(1 | type.getCompressionFlag()));
      assertThat(first.invokeRequest(send).getCode()).isEqualTo(ResponseCode.MESSAGE_ILLEGAL);
      send.setBody(CompressorFactory.getCompressor(type).compress(new byte[5 << 20], 1));
      assertThat(first.invokeRequest(send).getRemark()).contains("exceeds the limit");
      send.setBody(CompressorFactory.getCompressor(type).compress(type.name().getBytes(UTF_8), 1));
      assertSuccess(first.invokeRequest(send));
    }
    assertThat(getBodies(readTopic(topic, 3))).containsExactlyInAnyOrder("LZ4", "ZSTD", "ZLIB");
  }

  @Test
  void unansweredChecksAreLimitedAndTheFirstDecisionIsFinal() throws Exception {
    int transactionCount = 200;
    int outstandingCount = ProducerOptions.DEFAULT.checkConcurrency();
    for (String body : createBodies(transactionCount)) {
      first.writeRequest(
          createSend(
              body, "TRAN_MSG\1true\2CHECK_IMMUNITY_TIME_IN_SECONDS\0011\2PGROUP\1" + group));
    }
    for (int i = 0; i < transactionCount; i++) {
      assertSuccess(first.readResponse());
    }
    Deque<RemotingCommand> checks = new ArrayDeque<>();
    while (checks.size() < outstandingCount) {
      checks.add(first.readServerRequest());
    }
    queryOffset(first);
    assertThat(first.getServerRequestCount()).isZero();

    Set<String> decidedIds = new HashSet<>();
    while (decidedIds.size() < transactionCount) {
      String id =
          (checks.isEmpty() ? first.readServerRequest() : checks.remove())
              .getExtFields()
              .get("transactionId");
      if (decidedIds.isEmpty()) {
        assertSuccess(decideTransaction(id, ROLLBACK));
      }
      if (decidedIds.add(id)) {
        assertThat(decideTransaction(id, COMMIT).getCode())
            .isEqualTo(
                decidedIds.size() == 1 ? ResponseCode.ILLEGAL_OPERATION : ResponseCode.SUCCESS);
      }
    }
    readTopic(topic, transactionCount - 1);
  }

  @Test
  void invalidInputAffectsOnlyItsOwnRequestOrConnection() throws Exception {
    assertThat(first.invokeRequest(RequestCode.POP_MESSAGE, Map.of(), "").getRemark())
        .isEqualTo("request code not supported: 200050");
    assertThat(first.invokeRequest(RequestCode.HEART_BEAT, Map.of(), "{").getCode())
        .isEqualTo(ResponseCode.INVALID_PARAMETER);
    assertThat(
            first
                .invokeRequest(RequestCode.GET_MAX_OFFSET, Map.of("topic", topic, "queueId", 7), "")
                .getRemark())
        .startsWith("queueId is 7");
    for (String frame :
        List.of(
            "0100000000000002",
            "0000000600000002" + "7b7b",
            "0000000407000000",
            "0000000400000009")) {
      RawClient client = addResource(new RawClient(0));
      client.writeBytes(HexFormat.of().parseHex(frame));
      assertThat(client.isClosedByServer()).as(frame).isTrue();
    }
    assertSuccess(first.invokeRequest(createSend("body", "")));
  }

  private RemotingCommand createSend(String body, String properties) {
    return RawClient.createRequest(
        RequestCode.SEND_MESSAGE_V2, Map.of("a", group, "b", topic, "e", 0, "i", properties), body);
  }

  private RemotingCommand createPull(long offset, int waitMs) {
    RemotingCommand pull = RawClient.createRequest(RequestCode.PULL_MESSAGE, queueFields, "");
    Map.of("queueOffset", offset, "maxMsgNums", 32, "sysFlag", 2, "suspendTimeoutMillis", waitMs)
        .forEach((name, value) -> pull.addExtField(name, value.toString()));
    return pull;
  }

  private String createLockBody(String clientId) {
    return "{\"consumerGroup\":\"%s\",\"clientId\":\"%s\",\"mqSet\":[{\"topic\":\"%s\",\"brokerName\":\"group-0\",\"queueId\":0}]}"
        .formatted(group, clientId, topic);
  }

  private boolean tryLock(RawClient client, String clientId) throws Exception {
    RemotingCommand response = client.requestLocks(createLockBody(clientId));
    assertSuccess(response);
    return new String(response.getBody(), UTF_8).contains(topic);
  }

  private void sendHeartbeat(RawClient client, String clientId) throws Exception {
    assertSuccess(
        client.invokeRequest(
            RequestCode.HEART_BEAT,
            Map.of(),
            "{\"clientID\":\"%s\",\"consumerDataSet\":[{\"groupName\":\"%s\",\"consumeType\":\"CONSUME_PASSIVELY\",\"messageModel\":\"CLUSTERING\"}]}"
                .formatted(clientId, group)));
  }

  private void commitOffset(RawClient client, long offset) throws Exception {
    assertSuccess(client.invokeRequest(createCommit(offset)));
  }

  private void writeOneWayCommit(RawClient client, long offset) throws Exception {
    RemotingCommand request = createCommit(offset);
    request.markOnewayRPC();
    client.writeRequest(request);
  }

  private RemotingCommand createCommit(long offset) {
    RemotingCommand request =
        RawClient.createRequest(RequestCode.UPDATE_CONSUMER_OFFSET, queueFields, "");
    request.addExtField("commitOffset", Long.toString(offset));
    return request;
  }

  private RemotingCommand queryOffset(RawClient client) throws Exception {
    return client.invokeRequest(RequestCode.QUERY_CONSUMER_OFFSET, queueFields, "");
  }

  private RemotingCommand listMembers(RawClient client) throws Exception {
    return client.invokeRequest(RequestCode.GET_CONSUMER_LIST_BY_GROUP, queueFields, "");
  }

  private RemotingCommand decideTransaction(String id, int decision) throws Exception {
    return first.invokeRequest(
        RequestCode.END_TRANSACTION,
        Map.of("producerGroup", group, "transactionId", id, "commitOrRollback", decision),
        "");
  }

  private static void assertSuccess(RemotingCommand response) {
    assertThat(response.getCode()).as(response.getRemark()).isEqualTo(ResponseCode.SUCCESS);
  }
}
