package io.pomelo.compatibility.latest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.producer.BatchingTransactionProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.client.runtime.NettyRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.Envelope;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.RecallHandle;
import io.pomelo.connector.producer.RemotingSender;
import io.pomelo.connector.producer.StockMessage;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.security.Principal;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageAccessor;
import org.apache.rocketmq.common.message.MessageClientIDSetter;
import org.apache.rocketmq.common.message.MessageDecoder;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays the attempts of a stock client whose connection breaks before an acknowledgement. */
@Isolated
class RepeatedSendTest extends Scenario {
  private static final int FIRST_GROUP_NODE = 0;
  private static final int SECOND_GROUP_NODE = 3;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recallCancelsTheTimerOfAnEarlierAttempt(boolean hasKey) throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message timer = createMessage("timer", "TIMER_DELAY_SEC", 600);
    if (hasKey) {
      timer = createMessage("timer", SHARDING_KEY, "order 1");
      timer.setDeliverTimeMs(System.currentTimeMillis() + 600_000);
    }
    long bornAtMs = beginCall(timer);
    storeUnacknowledgedAttempt(timer, bornAtMs);
    RemotingCommand response =
        sendAttempt(SECOND_GROUP_NODE, createAttempt(timer, bornAtMs + 20_000));
    producer.recallMessage(topic, response.getExtFields().get("recallHandle"));

    assertThat(listScheduledTimers()).isEmpty();
  }

  @Test
  void recallKeepsTheTimersOfEarlierSendsOfTheSameObject() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message timer = createMessage("timer", "TIMER_DELAY_SEC", 600);
    producer.send(timer);
    producer.send(timer);

    producer.recallMessage(topic, producer.send(timer).getRecallHandle());

    assertThat(listScheduledTimers()).hasSize(2);
  }

  /**
   * The nodes get the same requests whether or not the first acknowledgement reaches the client.
   */
  @ParameterizedTest
  @ValueSource(ints = {FIRST_GROUP_NODE, SECOND_GROUP_NODE})
  void recallKeepsAndNamesATimerWhoseAcknowledgementMayBeLost(int nodeId) throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message timer = createMessage("timer", "TIMER_DELAY_SEC", 600);
    long bornAtMs = beginCall(timer);
    String firstHandle =
        sendAttempt(FIRST_GROUP_NODE, createAttempt(timer, bornAtMs))
            .getExtFields()
            .get("recallHandle");
    String firstTimerHandle = RecallHandle.parse(firstHandle).timerHandle();

    assertThatThrownBy(
            () -> sendAndRecallTimer(producer, nodeId, createAttempt(timer, bornAtMs + 10)))
        .hasMessageContaining(firstTimerHandle);

    assertThat(listScheduledTimers())
        .extracting(MessageDetails::timerHandle)
        .containsExactly(firstTimerHandle);
  }

  @ParameterizedTest
  @ValueSource(ints = {FIRST_GROUP_NODE, SECOND_GROUP_NODE})
  void attemptThatArrivesAfterItsRecallIsNotStored(int nodeId) throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message timer = createMessage("timer", "TIMER_DELAY_SEC", 600);
    long bornAtMs = beginCall(timer);
    RemotingCommand delayedAttempt = createAttempt(timer, bornAtMs);
    sendAndRecallTimer(producer, SECOND_GROUP_NODE, createAttempt(timer, bornAtMs + 10));

    try (RawClient client = openClient(nodeId)) {
      assertThat(client.invokeRequest(delayedAttempt).getCode())
          .isEqualTo(ResponseCode.SYSTEM_ERROR);
    }
    assertThat(listScheduledTimers()).isEmpty();
  }

  @Test
  void recallFindsItsCopyAmongTheOtherTimersOfAReusedObject() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message timer = createMessage("timer");
    timer.setDeliverTimeMs(System.currentTimeMillis() + 600_000);
    long bornAtMs = beginCall(timer);
    for (byte index = 0; index < 10; index++) {
      timer.setBody(new byte[] {index});
      storeUnacknowledgedAttempt(timer, bornAtMs + index);
    }
    // A tracing hook gives each attempt a span of its own.
    timer.putUserProperty("traceparent", "retry");

    sendAndRecallTimer(producer, SECOND_GROUP_NODE, createAttempt(timer, bornAtMs + 20));

    assertThat(listScheduledTimers()).as("timers of the other calls").hasSize(9);
  }

  @Test
  void onlyAcknowledgedAttemptsOfAHalfMessageStayOpen() throws Exception {
    createTopic(1);
    Message half = createMessage("half", "TRAN_MSG", true);
    MessageAccessor.putProperty(half, "PGROUP", group);
    long bornAtMs = beginCall(half);
    RemotingCommand delayedAttempt = createAttempt(half, bornAtMs);
    storeUnacknowledgedAttempt(half, bornAtMs + 10);

    sendAttempt(SECOND_GROUP_NODE, delayedAttempt);
    awaitAssertion(() -> assertThat(listCopies(half)).hasSize(1));

    half.putUserProperty("__transactionId__", MessageClientIDSetter.getUniqID(half));
    sendAttempt(FIRST_GROUP_NODE, createAttempt(half, bornAtMs + 20));
    sendAttempt(FIRST_GROUP_NODE, createAttempt(half, bornAtMs + 30));
    assertThat(listCopies(half)).hasSize(3);
  }

  @Test
  void concurrentCallDoesNotSuspendTheOrderOfItsConnection() throws Exception {
    createTopic(1);
    Message message = createMessage("concurrent", SHARDING_KEY, "order-1");
    long bornAtMs = beginCall(message);
    RemotingCommand concurrentAttempt = createAttempt(message, bornAtMs);
    RemotingCommand abandonedAttempt = createAttempt(message, bornAtMs + 10);
    sendAttempt(SECOND_GROUP_NODE, createAttempt(message, bornAtMs + 500));

    try (RawClient client = openClient(FIRST_GROUP_NODE)) {
      sendAttempt(client, concurrentAttempt);
      client.removeResponseBody(RequestCode.GET_CONSUMER_STATUS_FROM_CLIENT);
      client.invokeRequest(abandonedAttempt);
    }

    assertThat(listMessages()).as("messages of the key").hasSize(2);
  }

  /** The attempts of an asynchronous send have one born time. */
  @Test
  void recallCancelsTheTimerOfAnEarlierAsynchronousAttempt() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message timer = createMessage("timer", "TIMER_DELAY_SEC", 600);
    long bornAtMs = beginCall(timer);
    storeUnacknowledgedAttempt(timer, bornAtMs);
    sendAndRecallTimer(producer, SECOND_GROUP_NODE, createAttempt(timer, bornAtMs));

    assertThat(listScheduledTimers()).as("timers of the recalled call").isEmpty();
  }

  @Test
  void timersWithOneKeyAndDifferentContentAreBothAcknowledged() throws Exception {
    createTopic(1);
    Message timer = createMessage("reminder", "TIMER_DELAY_SEC", 600);
    long bornAtMs = beginCall(timer);
    RemotingCommand delayedCall = createAttempt(timer, bornAtMs);
    timer.setBody(new byte[1]);
    sendAttempt(SECOND_GROUP_NODE, createAttempt(timer, bornAtMs + 10));
    sendAttempt(FIRST_GROUP_NODE, delayedCall);

    assertThat(listScheduledTimers()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recallCancelsAnEarlierAttemptOfAnObjectWithAnOldKey(boolean isKeyAssigned) throws Exception {
    assertRecallOfAnOldKey(isKeyAssigned, /* retryDelayMs= */ 10);
  }

  /** A sendMsgTimeout above 10 s allows such a retry. */
  @Test
  void recallCancelsAMuchEarlierAttemptOfAnObjectWithAnOldKey() throws Exception {
    assertRecallOfAnOldKey(/* isKeyAssigned= */ false, /* retryDelayMs= */ 11_000);
  }

  private void assertRecallOfAnOldKey(boolean isKeyAssigned, long retryDelayMs) throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message timer = createMessage("timer");
    timer.setDeliverTimeMs(System.currentTimeMillis() + 600_000);
    long bornAtMs = beginCall(timer) + 60_000;
    if (isKeyAssigned) {
      MessageAccessor.putProperty(timer, "UNIQ_KEY", "order-1");
    }
    storeUnacknowledgedAttempt(timer, bornAtMs);
    sendAndRecallTimer(producer, SECOND_GROUP_NODE, createAttempt(timer, bornAtMs + retryDelayMs));

    assertThat(listScheduledTimers()).as("timers of the recalled call").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MAX_OFFSET", "UNIQ_KEY"})
  void forwardedAttemptIsNotStoredBehindItsSuccessor(String receivedProperty) throws Exception {
    createTopic(1);
    List<RemotingCommand> attempts = new ArrayList<>();
    for (int delayMs : new int[] {0, 3010}) {
      Message message = createMessage("forwarded", SHARDING_KEY, "order-1");
      long bornAtMs = beginCall(message);
      MessageAccessor.putProperty(message, receivedProperty, "1");
      attempts.add(createAttempt(message, bornAtMs + delayMs));
    }
    sendAttempt(SECOND_GROUP_NODE, attempts.getLast());
    sendAbandonedAttempt(FIRST_GROUP_NODE, attempts.getFirst());

    assertThat(listMessages()).as("messages of the key").hasSize(1);
  }

  @Test
  void attemptsLeaveOneTransactionDuringTheOutageOfAnotherGroup() throws Exception {
    createTopic(1);
    Message half = createMessage("half", "TRAN_MSG", true);
    MessageAccessor.putProperty(half, "PGROUP", group);
    half.putUserProperty(SHARDING_KEY, findKeyOfFirstGroup());
    TestCluster.getCluster().killNodes(List.of(4, 5));
    try (RawClient client = openClient(FIRST_GROUP_NODE)) {
      long bornAtMs = beginCall(half);
      storeUnacknowledgedAttempt(half, bornAtMs);
      sendAttempt(client, createAttempt(half, bornAtMs + 10));
    } finally {
      TestCluster.getCluster().startNodes();
    }
    TestCluster.getCluster().awaitLeader(1);

    awaitAssertion(() -> assertThat(listCopies(half)).as("transactions of one call").hasSize(1));
  }

  /** The close of the first attempt's connection is delayed as much as the attempt. */
  @Test
  void abandonedAttemptOfAnAcknowledgedHalfMessageOpensNoTransaction() throws Exception {
    createTopic(1);
    Message half = createMessage("half", "TRAN_MSG", true);
    MessageAccessor.putProperty(half, "PGROUP", group);
    long bornAtMs = beginCall(half);
    RemotingCommand delayedAttempt = createAttempt(half, bornAtMs);
    sendAttempt(FIRST_GROUP_NODE, createAttempt(half, bornAtMs + 10));
    RemotingCommand response = sendAbandonedAttempt(SECOND_GROUP_NODE, delayedAttempt);

    assertThat(listMessages()).as("transactions of one call").hasSize(1);
    assertThat(response.getCode()).isEqualTo(ResponseCode.SYSTEM_ERROR);
  }

  /** Its requests are those of two calls with one key, whose first decision is lost. */
  @Test
  @ExpectedFailure(
      bug = "retried-stock-send-stored-twice",
      message = "(?s).*transactions of one call.*")
  void retryJoinsATransactionWhoseAcknowledgementIsLostInTransit() throws Exception {
    createTopic(1);
    Message half = createMessage("half", "TRAN_MSG", true);
    MessageAccessor.putProperty(half, "PGROUP", group);
    long bornAtMs = beginCall(half);
    sendAttempt(FIRST_GROUP_NODE, createAttempt(half, bornAtMs));
    sendAttempt(SECOND_GROUP_NODE, createAttempt(half, bornAtMs + 10));

    assertThat(listMessages()).as("transactions of one call").hasSize(1);
  }

  @Test
  void callsWithAKeyThatNoRecentCallGeneratedHaveSeparateTransactions() throws Exception {
    sendHalfMessageTwice(60_000);

    assertThat(listMessages()).hasSize(2);
  }

  @Test
  void retryOfAHalfMessageWithAnOldKeyLeavesOneTransaction() throws Exception {
    createTopic(1);
    Message half = createMessage("half", "TRAN_MSG", true);
    MessageAccessor.putProperty(half, "PGROUP", group);
    long bornAtMs = beginCall(half) + 60_000;
    storeUnacknowledgedAttempt(half, bornAtMs);

    sendAttempt(SECOND_GROUP_NODE, createAttempt(half, bornAtMs + 10));

    awaitAssertion(() -> assertThat(listMessages()).as("transactions of one call").hasSize(1));
  }

  @Test
  void callsWithOneRecentKeyHaveSeparateTransactions() throws Exception {
    sendHalfMessageTwice(0);

    assertThat(listMessages()).as("transactions of two calls").hasSize(2);
  }

  @Test
  void simultaneousCallsWithOneKeyHaveSeparateTransactions() throws Exception {
    createTopic(1);
    Message half = createMessage("half", "TRAN_MSG", true);
    MessageAccessor.putProperty(half, "PGROUP", group);
    try (RawClient first = openClient(FIRST_GROUP_NODE);
        RawClient second = openClient(SECOND_GROUP_NODE)) {
      long bornAtMs = beginCall(half);
      first.writeRequest(createAttempt(half, bornAtMs));
      sendAttempt(second, createAttempt(half, bornAtMs));
      assertThat(first.readResponse().getCode()).isEqualTo(ResponseCode.SUCCESS);
    }

    assertThat(listCopies(half)).as("transactions of two calls").hasSize(2);
  }

  @Test
  void attemptThatArrivesAfterItsTimeoutIsNotStored() throws Exception {
    createTopic(1);
    Message late = createMessage("late", SHARDING_KEY, "order-1");
    long bornAtMs = beginCall(late);
    RemotingCommand repeatedAttempt = createAttempt(late, bornAtMs + 10);
    Message next = createMessage("next", SHARDING_KEY, "order-1");
    beginCall(next);
    sendAttempt(SECOND_GROUP_NODE, createAttempt(next, bornAtMs + 3010));

    try (RawClient client = new RawClient(SECOND_GROUP_NODE)) {
      // Code 14 would also claim that the call's first attempt is not stored.
      assertThat(client.invokeRequest(repeatedAttempt).getCode())
          .isIn(ResponseCode.SYSTEM_ERROR, ResponseCode.OUTCOME_UNKNOWN);
    }
    assertThat(listMessages()).hasSize(1);
  }

  @Test
  @ExpectedFailure(
      bug = "retried-stock-send-stored-twice",
      message = "(?s).*copies of the plain message.*")
  void attemptsOfAPlainMessageAreStoredOnce() throws Exception {
    createTopic(1);
    Message message = createMessage("plain", SHARDING_KEY, "order-1");
    long bornAtMs = beginCall(message);
    sendAttempt(FIRST_GROUP_NODE, createAttempt(message, bornAtMs));
    sendAttempt(SECOND_GROUP_NODE, createAttempt(message, bornAtMs + 10));

    assertThat(listMessages()).as("copies of the plain message").hasSize(1);
  }

  @Test
  void attemptWithAShortTimeoutIsNotStoredBehindItsSuccessor() throws Exception {
    createTopic(1);
    Message message = createMessage("first", SHARDING_KEY, "order-1");
    long bornAtMs = beginCall(message);
    RemotingCommand abandonedAttempt = createAttempt(message, bornAtMs);
    message.setBody(new byte[1]);
    sendAttempt(SECOND_GROUP_NODE, createAttempt(message, bornAtMs + 500));
    sendAbandonedAttempt(FIRST_GROUP_NODE, abandonedAttempt);

    assertThat(listMessages()).as("messages of the key").hasSize(1);
  }

  @Test
  void batchOfOneKeyIsNotStoredBehindItsSuccessor() throws Exception {
    sendAbandonedAttempt(FIRST_GROUP_NODE, overtakeBatch("order-1"));

    assertThat(listMessages()).as("stored messages").hasSize(1);
  }

  @Test
  void overtakenBatchOfAWaitingClientIsStoredOnce() throws Exception {
    sendAttempt(FIRST_GROUP_NODE, overtakeBatch("order-1"));

    assertThat(listMessages()).hasSize(3);
  }

  @Test
  void batchOfSeveralKeysIsNotStoredBehindItsSuccessor() throws Exception {
    sendAbandonedAttempt(FIRST_GROUP_NODE, overtakeBatch("order-2"));

    assertThat(listMessages())
        .as("stored messages")
        .filteredOn(copy -> copy.key().equals("order-1"))
        .hasSize(1);
  }

  @Test
  void partlyOvertakenBatchOfAWaitingClientIsStoredOnce() throws Exception {
    sendAttempt(FIRST_GROUP_NODE, overtakeBatch("order-2"));

    assertThat(listMessages())
        .extracting(MessageDetails::key)
        .containsExactlyInAnyOrder("order-1", "order-1", "order-2");
  }

  /** An interrupt closes no connection, so the requests are those of two overlapping calls. */
  @Test
  @ExpectedFailure(bug = "remoting-delayed-send-stored-late", message = "messages of the key")
  void interruptedSendIsNotStoredBehindItsSuccessor() throws Exception {
    createTopic(1);
    Message message = createMessage("first", SHARDING_KEY, "order-1");
    long bornAtMs = beginCall(message);
    RemotingCommand interruptedAttempt = createAttempt(message, bornAtMs);
    message.setBody(new byte[1]);
    sendAttempt(SECOND_GROUP_NODE, createAttempt(message, bornAtMs + 500));
    sendAttempt(FIRST_GROUP_NODE, interruptedAttempt);

    assertThat(listMessages()).as("messages of the key").hasSize(1);
  }

  /** Another thread's timeout closes the shared connection, so a retry can have only 10 ms left. */
  @Test
  void retryAtTheEndOfItsTimeoutIsNotStoredBehindItsSuccessor() throws Exception {
    createTopic(1);
    Message message = createMessage("first", SHARDING_KEY, "order-1");
    long bornAtMs = beginCall(message);
    RemotingCommand abandonedRetry = createAttempt(message, bornAtMs);
    message.setBody(new byte[1]);
    sendAttempt(SECOND_GROUP_NODE, createAttempt(message, bornAtMs + 10));
    sendAbandonedAttempt(FIRST_GROUP_NODE, abandonedRetry);

    assertThat(listMessages()).as("messages of the key").hasSize(1);
  }

  @Test
  void overtakenCallsOfAWaitingClientAreStored() throws Exception {
    createTopic(1);
    Message message = createMessage("concurrent", SHARDING_KEY, "order-1");
    long bornAtMs = beginCall(message);
    RemotingCommand overtakenAttempt = createAttempt(message, bornAtMs);
    sendAttempt(SECOND_GROUP_NODE, createAttempt(message, bornAtMs + 500));
    try (RawClient client = openClient(FIRST_GROUP_NODE)) {
      client.writeRequest(overtakenAttempt);
      // This call is in flight behind the refused one, in the same producer session.
      client.writeRequest(createAttempt(message, bornAtMs + 510));
      for (int i = 0; i < 2; i++) {
        RemotingCommand response = client.readResponse();
        assertThat(response.getCode()).as(response.getRemark()).isEqualTo(ResponseCode.SUCCESS);
      }
    }

    assertThat(listMessages()).hasSize(3);
  }

  @Test
  void pipelinedSendsStayBehindAnOvertakenOneOfTheirConnection() throws Exception {
    createTopic(1);
    Message message = createMessage("overtaken", SHARDING_KEY, "order-1");
    long bornAtMs = beginCall(message);
    RemotingCommand overtakenAttempt = createAttempt(message, bornAtMs);
    message.setBody("other connection".getBytes(UTF_8));
    sendAttempt(SECOND_GROUP_NODE, createAttempt(message, bornAtMs + 100));

    try (RawClient client = openClient(FIRST_GROUP_NODE)) {
      client.writeRequest(overtakenAttempt);
      message.setBody("in flight".getBytes(UTF_8));
      client.writeRequest(createAttempt(message, bornAtMs + 110));
      RemotingCommand probe = client.readFrame();
      assertThat(probe.isResponseType()).as("a send was answered before the probe").isFalse();
      message.setBody("after the refusal".getBytes(UTF_8));
      client.writeRequest(createAttempt(message, bornAtMs + 120));
      client.answerRequest(probe);
      for (int i = 0; i < 3; i++) {
        RemotingCommand response = client.readResponse();
        assertThat(response.getCode()).as(response.getRemark()).isEqualTo(ResponseCode.SUCCESS);
      }
    }

    assertThat(listMessages())
        .extracting(stored -> new String(stored.body(), UTF_8))
        .containsExactly("other connection", "overtaken", "in flight", "after the refusal");
  }

  /** In a container, a restarted process can have the same client id. Its request ids restart. */
  @Test
  void clientCanRestartWithAnEarlierClock() throws Exception {
    createTopic(1);
    Message message = createMessage("restarted", SHARDING_KEY, "order-1");
    long bornAtMs = beginCall(message);
    RemotingCommand firstAttempt = createAttempt(message, bornAtMs + 10);
    RemotingCommand retry = createAttempt(message, bornAtMs + 20);
    sendAttempt(FIRST_GROUP_NODE, createAttempt(message, bornAtMs + 60_000));
    try (RawClient client = openClient(FIRST_GROUP_NODE)) {
      // It can also be an asynchronous attempt that has timed out.
      assertThat(client.invokeRequest(firstAttempt).getCode())
          .isIn(ResponseCode.SYSTEM_ERROR, ResponseCode.OUTCOME_UNKNOWN);
      sendAttempt(client, retry);
    }

    assertThat(listMessages()).as("sends of both processes").hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedRetryWithoutAKeyHasAnUnknownOutcome(boolean isKeyAssigned) throws Exception {
    createTopic(1);
    Message message = createMessage("plain");
    long bornAtMs = beginCall(message);
    if (isKeyAssigned) {
      MessageAccessor.putProperty(message, "UNIQ_KEY", "order-1");
    }
    RemotingCommand retry = createAttempt(message, bornAtMs + 10);
    sendAttempt(FIRST_GROUP_NODE, createAttempt(message, bornAtMs + 3010));

    assertThat(sendAbandonedAttempt(FIRST_GROUP_NODE, retry).getCode())
        .as("code of the refused retry")
        .isEqualTo(ResponseCode.SYSTEM_ERROR);
  }

  /** The requests are those of an asynchronous send and its retry. */
  @Test
  void recallKeepsTheTimerOfALaterSendInTheSameMillisecond() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    Message timer = createMessage("timer", "TIMER_DELAY_SEC", 600);
    long bornAtMs = beginCall(timer);
    RemotingCommand response = sendAttempt(FIRST_GROUP_NODE, createAttempt(timer, bornAtMs));
    sendAttempt(SECOND_GROUP_NODE, createAttempt(timer, bornAtMs));
    producer.recallMessage(topic, response.getExtFields().get("recallHandle"));

    assertThat(listScheduledTimers()).as("timers of the second send").hasSize(1);
  }

  /** Returns a batch of "order-1" and {@code secondKey}, and stores a later send of "order-1". */
  private RemotingCommand overtakeBatch(String secondKey) throws Exception {
    createTopic(1);
    Message first = createMessage("first", SHARDING_KEY, "order-1");
    beginCall(first);
    Message batch = createMessage("batch");
    batch.setBody(
        MessageDecoder.encodeMessages(
            List.of(first, createMessage("second", SHARDING_KEY, secondKey))));
    long bornAtMs = beginCall(batch);
    RemotingCommand attempt = createAttempt(batch, bornAtMs);
    attempt.addExtField("m", "true");
    attempt.setBody(batch.getBody());
    sendAttempt(SECOND_GROUP_NODE, createAttempt(first, bornAtMs + 500));
    return attempt;
  }

  private String findKeyOfFirstGroup() {
    var producer = addResource(openNativeClient().newProducer());
    for (int i = 0; ; i++) {
      String key = "order-" + i;
      var result =
          producer.send(io.pomelo.client.Message.builder(topic).key(key).body("probe").build());
      if (((StoredMessage) result).id().groupId() == 0) {
        return key;
      }
    }
  }

  private void sendHalfMessageTwice(long keyAgeMs) throws Exception {
    createTopic(1);
    Message half = createMessage("half", "TRAN_MSG", true);
    MessageAccessor.putProperty(half, "PGROUP", group);
    long bornAtMs = beginCall(half) + keyAgeMs;
    sendAttempt(FIRST_GROUP_NODE, createAttempt(half, bornAtMs + 1));
    sendAttempt(FIRST_GROUP_NODE, createAttempt(half, bornAtMs));
  }

  private String sendAndRecallTimer(DefaultMQProducer producer, int nodeId, RemotingCommand attempt)
      throws Exception {
    String handle = sendAttempt(nodeId, attempt).getExtFields().get("recallHandle");
    producer.recallMessage(topic, handle);
    return handle;
  }

  /** Stores what an attempt leaves if its node dies before it reports the acknowledgement. */
  private void storeUnacknowledgedAttempt(Message message, long bornAtMs) throws Exception {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    ServerAddress server =
        ServerAddress.parse(
            TestCluster.getCluster().getConfigs().getFirst().clientAddress().toString());
    ClusterClient cluster = new ClusterClient(new NettyRuntime(), List.of(server), TIMEOUT);
    addResource(() -> cluster.closeAsync().get());
    RocketMqMessage content =
        new RocketMqMessage(
            new Envelope(bornAtMs, HostAddress.of(address), 0, 0),
            message.getProperties(),
            message.getBody());
    StockMessage send =
        new RemotingSender(
                Principal.UNSECURED.getName(),
                group,
                address,
                RemotingCommand.createNewRequestId(),
                false)
            .convertMessages(
                new Gateway(cluster, 0, 0, HostAddress.UNKNOWN, () -> false),
                new io.pomelo.connector.cluster.MessageQueue(topic, "", -1),
                List.of(content))
            .getFirst();
    SendDeadline deadline =
        new SendDeadline(System.nanoTime() + TIMEOUT.toNanos(), () -> false, send.attempt());
    var producer =
        (BatchingTransactionProducer)
            addResource(
                openNativeClient().newTransactionProducer(group, _ -> TransactionState.UNKNOWN));
    (send.isTransactional()
            ? producer.prepareBefore(send.message(), deadline)
            : producer.sendBefore(send.message(), deadline))
        .get();
  }

  /** Returns the born time. The key names a process of its own, which other tests do not affect. */
  private long beginCall(Message message) {
    String key = MessageClientIDSetter.createUniqID();
    MessageAccessor.putProperty(
        message, "UNIQ_KEY", "%08X%s".formatted(topic.hashCode(), key.substring(8)));
    return System.currentTimeMillis();
  }

  private RemotingCommand createAttempt(Message message, long bornAtMs) {
    return RawClient.createRequest(
        RequestCode.SEND_MESSAGE_V2,
        Map.of(
            "a",
            group,
            "b",
            topic,
            "e",
            0,
            "g",
            bornAtMs,
            "i",
            MessageDecoder.messageProperties2String(message.getProperties())),
        getBody(message));
  }

  private RawClient openClient(int nodeId) throws Exception {
    RawClient client = openSilentClient(nodeId);
    client.setResponseBody(RequestCode.GET_CONSUMER_STATUS_FROM_CLIENT, new byte[0]);
    return client;
  }

  /** A client that has given up answers no probe. */
  private RemotingCommand sendAbandonedAttempt(int nodeId, RemotingCommand attempt)
      throws Exception {
    try (RawClient client = openSilentClient(nodeId)) {
      return client.invokeRequest(attempt);
    }
  }

  /** Starts the node's adapter first, so that this does not count against a send's deadline. */
  private RawClient openSilentClient(int nodeId) throws Exception {
    RawClient client = new RawClient(nodeId);
    awaitAssertion(
        () ->
            assertThat(
                    client
                        .invokeRequest(
                            RequestCode.GET_ROUTEINFO_BY_TOPIC, Map.of("topic", topic), "")
                        .getCode())
                .isZero());
    return client;
  }

  private RemotingCommand sendAttempt(int nodeId, RemotingCommand attempt) throws Exception {
    try (RawClient client = openClient(nodeId)) {
      return sendAttempt(client, attempt);
    }
  }

  private static RemotingCommand sendAttempt(RawClient client, RemotingCommand attempt)
      throws Exception {
    RemotingCommand response = client.invokeRequest(attempt);
    assertThat(response.getCode()).as(response.getRemark()).isEqualTo(ResponseCode.SUCCESS);
    return response;
  }

  private List<MessageDetails> listCopies(Message message) {
    String key = MessageClientIDSetter.getUniqID(message);
    return listMessages().stream()
        .filter(copy -> key.equals(copy.properties().get("UNIQ_KEY")))
        .toList();
  }

  private List<MessageDetails> listMessages() {
    return openNativeClient()
        .newAdminClient()
        .getMessages()
        .findMessages(MessageQuery.ALL.withTopic(topic))
        .readPage(1000);
  }

  private List<MessageDetails> listScheduledTimers() {
    return openNativeClient()
        .newAdminClient()
        .getMessages()
        .findScheduledTimers(MessageQuery.ALL.withTopic(topic))
        .readPage(10);
  }
}
