package io.pomelo.compatibility.latest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionState;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.connector.producer.SendOutcome;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.MessageDecoder;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.common.sysflag.MessageSysFlag;
import org.apache.rocketmq.common.sysflag.PullSysFlag;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.apache.rocketmq.remoting.protocol.RemotingSerializable;
import org.apache.rocketmq.remoting.protocol.RequestCode;
import org.apache.rocketmq.remoting.protocol.ResponseCode;
import org.apache.rocketmq.remoting.protocol.body.ConsumerRunningInfo;
import org.apache.rocketmq.remoting.protocol.body.ProcessQueueInfo;
import org.apache.rocketmq.remoting.protocol.heartbeat.SubscriptionData;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests with which stock consumers start, follow a reset and lock, in queues of group 0. */
@Timeout(300)
class OffsetSequenceTest extends Scenario {
  private static final String PUSH = "CONSUME_PASSIVELY";
  private static final String LITE_PULL = "CONSUME_ACTIVELY";
  private static final String CLUSTERING = "CLUSTERING";
  private static final String BROADCASTING = "BROADCASTING";

  private static final long BASE_STEP = 10_000_000;

  private RawClient consumer;
  private RawClient tool;
  private DefaultMQProducer producer;
  private int queueNumber;
  private final String childKey = createChildKey();
  private final String childKeyProperty = SHARDING_KEY + "\1" + childKey;

  /** The first offset of the topic after {@link #recreateTopic}. */
  private long secondBase;

  @BeforeEach
  void openClients() throws Exception {
    consumer = addResource(new RawClient(0));
    tool = addResource(new RawClient(0));
    producer = createTopic(1);
  }

  @Test
  void newGroupStartsAtItsHeartbeatAndLitePullMayStartEarlier() throws Exception {
    fillLongQueue();
    sendHeartbeat(PUSH, CLUSTERING);
    sendMessages(3);
    assertThat(queryOffset(consumer)).isEqualTo("101000");

    consumer.close();
    awaitAssertion(() -> assertSuccess(deleteGroup()));
    consumer = addResource(new RawClient(0));
    sendHeartbeat(LITE_PULL, CLUSTERING);
    // The lock creates the subscription, as a start in another queue would.
    assertThat(tryLock("member")).isTrue();
    assertThat(queryOffset(consumer)).isNull();
    assertThat(pullBodies(0)).hasSize(32);
    assertThat(queryOffset(tool)).isEqualTo("0");
  }

  @Test
  void broadcastConsumerStartsAtItsHeartbeat() throws Exception {
    sendHeartbeat(PUSH, BROADCASTING);
    sendMessages(3);
    assertSuccess(invokeOnQueue(consumer, RequestCode.GET_MAX_OFFSET, Map.of()));

    assertThat(pullBodies(3)).hasSize(3);
  }

  @Test
  void broadcastLocksAndResetsCreateNoSubscription() throws Exception {
    sendMessages(3);
    sendHeartbeat(PUSH, BROADCASTING);
    assertThat(tryLock("member")).isTrue();
    resetToEarliest();
    assertMovedToStart(3);
    assertThat(pullBodies(0)).hasSize(3);

    assertThat(listSubscribedTopics()).doesNotContain(topic);
  }

  @Test
  void offsetOfADeletedTopicIsNotUsedInItsReplacement() throws Exception {
    sendMessages(3);
    sendHeartbeat(LITE_PULL, CLUSTERING);
    assertThat(pullBodies(0)).hasSize(3);
    recreateTopic();

    commitOffset(3);

    assertThat(pullBodies(3)).isEqualTo(createBodies(5));
    assertThat(queryOffset(tool)).asLong().isEqualTo(secondBase);
  }

  @Test
  void pushConsumerReturnsFromADeletedTopicToItsGroupsOffset() throws Exception {
    sendMessages(3);
    recreateTopic();
    commitOffset(secondBase + 2);
    reportOffset(3);
    assertThat(queryOffset(tool)).asLong().isEqualTo(secondBase + 2);
    assertThat(new String(assertSuccess(requestReset()).getBody(), UTF_8))
        .contains(":" + secondBase);
    sendHeartbeat(PUSH, CLUSTERING);

    RemotingCommand response = pullQueue(3);

    assertThat(response.getCode()).isEqualTo(ResponseCode.PULL_OFFSET_MOVED);
    assertThat(response.getExtFields()).containsEntry("nextBeginOffset", "" + secondBase);
    assertThat(pullBodies(secondBase)).hasSize(5);
  }

  @Test
  void litePullConsumerKeepsAResetUntilItHasPolledTheReplay() throws Exception {
    sendMessages(5);
    sendHeartbeat(LITE_PULL, CLUSTERING);
    commitOffset(4);
    resetToEarliest();
    assertMovedToStart(5);
    assertThat(pullBodies(0)).hasSize(5);

    commitOffset(4);
    commitOffset(5);
    assertThat(queryOffset(tool)).isEqualTo("0");
    commitOffset(2);
    commitOffset(5);
    assertThat(queryOffset(tool)).isEqualTo("5");
  }

  @Test
  void pushConsumerThatDoesNotPullIsSentTheReset() throws Exception {
    sendMessages(5);
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(queryOffset(consumer)).isEqualTo("0");
    resetToEarliest();

    awaitAssertion(
        () -> {
          commitOffset(3);
          assertThat(consumer.getServerRequestCount()).isPositive();
          assertThat(consumer.readServerRequest().getCode())
              .isEqualTo(RequestCode.RESET_CONSUMER_CLIENT_OFFSET);
        });
  }

  @Test
  void searchByTimeIncludesAnOverdueTimer() throws Exception {
    long startMs = System.currentTimeMillis();
    sendMessage("overdue", "TIMER_DELIVER_MS\1" + (startMs - 60_000));
    readTopic(topic, 1);

    assertThat(
            invokeOnQueue(
                    tool, RequestCode.SEARCH_OFFSET_BY_TIMESTAMP, Map.of("timestamp", startMs))
                .getExtFields())
        .containsEntry("offset", "0");
  }

  @ParameterizedTest
  @ValueSource(
      ints = {MessageSysFlag.TRANSACTION_COMMIT_TYPE, MessageSysFlag.TRANSACTION_ROLLBACK_TYPE})
  void searchByTimeIncludesWhatALaterDecisionReleases(int decision) throws Exception {
    String keyProperty = SHARDING_KEY + "\1" + createKeyOfFirstQueue();
    String transactionId = sendHalfMessage(keyProperty);
    sendMessage("paid", keyProperty);
    Thread.sleep(1500);
    long startMs = System.currentTimeMillis();
    endTransaction(transactionId, decision);
    readTopic(topic, decision == MessageSysFlag.TRANSACTION_COMMIT_TYPE ? 2 : 1);

    assertThat(
            invokeOnQueue(
                    tool, RequestCode.SEARCH_OFFSET_BY_TIMESTAMP, Map.of("timestamp", startMs))
                .getExtFields())
        .containsEntry("offset", "0");
  }

  @Test
  void refusedGroupDeletionKeepsAllOffsets() throws Exception {
    sendMessages(3);
    commitOffset(2);
    PomeloClient client = openNativeClient();
    String otherTopic = createName("other");
    client.newAdminClient().createTopic(otherTopic, 1, TopicSettings.NONE);
    client.newConsumer(group).topics(otherTopic).ordered().start(_ -> {});
    awaitAssertion(
        () ->
            assertThat(client.newAdminClient().getConsumerGroups().listSubscriptions())
                .anyMatch(totals -> totals.topic().equals(otherTopic) && totals.memberCount() > 0));

    assertThat(deleteGroup().getCode()).isEqualTo(ResponseCode.ILLEGAL_OPERATION);

    assertThat(queryOffset(tool)).isEqualTo("2");
  }

  @Test
  void restartedConsumerReleasesItsLockAtShutdown() throws Exception {
    lockInEarlierProcess();
    sendHeartbeat(PUSH, CLUSTERING);
    long renewalNanos = System.nanoTime();
    assertThat(tryLock("member")).isTrue();

    assertSuccess(
        consumer.invokeRequest(RequestCode.UNLOCK_BATCH_MQ, Map.of(), createLockBody("member")));
    assertSuccess(invokeOnQueue(consumer, RequestCode.UNREGISTER_CLIENT, Map.of()));

    awaitAssertion(() -> assertThat(tryLock("successor")).isTrue());
    assertThat(Duration.ofNanos(System.nanoTime() - renewalNanos))
        .isLessThan(Duration.ofMillis(LockQueuesRequest.LEASE_MS));
  }

  @Test
  void openTransactionStopsAChildOnlyAtItsKey() throws Exception {
    String transactionId = sendHalfMessage(childKeyProperty);
    splitQueue();
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(tryLock("member")).isTrue();
    assertThat(queryOffset(consumer)).isEqualTo("0");
    sendMessage("paid", childKeyProperty);
    sendMessage("unrelated", "");
    assertThat(pullBodies(0)).as("messages of other keys").containsExactly("unrelated");

    endTransaction(transactionId, MessageSysFlag.TRANSACTION_COMMIT_TYPE);

    awaitAssertion(() -> assertThat(pullBodies(1)).containsExactly("created", "paid"));
  }

  /** A client that still buffers messages ignores the first response's offset. */
  @Test
  void pullBehindASiblingsMessageEndsEarly() throws Exception {
    sendMessage("own", "");
    sendMessage("sibling", childKeyProperty);
    splitQueue();
    queueNumber = 0;
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(queryOffset(consumer)).isEqualTo("0");
    assertThat(pullBodies(0)).containsExactly("own");
    long startNanos = System.nanoTime();

    RemotingCommand response =
        invokeOnQueue(
            consumer,
            RequestCode.PULL_MESSAGE,
            Map.of(
                "queueOffset",
                2,
                "commitOffset",
                1,
                "maxMsgNums",
                32,
                "sysFlag",
                3,
                "suspendTimeoutMillis",
                25_000));

    assertThat(response.getExtFields()).containsEntry("nextBeginOffset", "2");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(25));
  }

  @Test
  void waitingPullEndsAtASplit() throws Exception {
    sendMessages(1);
    sendHeartbeat(PUSH, CLUSTERING);
    long startNanos = System.nanoTime();
    startLongPoll(1);

    splitQueue();

    assertThat(consumer.readResponse().getExtFields()).containsEntry("nextBeginOffset", "1");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(25));
  }

  @Test
  void childIsLockedOnceTheParentsHolderHasCommittedWhatItWasServed() throws Exception {
    startOrderlyMember();
    sendMessage("shipped", childKeyProperty);
    splitQueue();
    queueNumber = 0;
    assertThat(pullBodies(3)).as("messages of the parent").isEmpty();
    commitOffset(1);
    queueNumber = 1;
    assertThat(tryLock(tool, "other")).as("lock during the parent's calls").isFalse();

    queueNumber = 0;
    commitOffset(3);

    queueNumber = 1;
    assertThat(tryLock(tool, "other")).as("lock after the parent's commit").isTrue();
    assertThat(queryOffset(tool)).as("offset of the child").isEqualTo("3");
    assertThat(pullBodies(3)).containsExactly("shipped");
  }

  @Test
  void commitOfWhatFollowsASplitLeavesTheChildsMessages() throws Exception {
    startOrderlyMember();
    sendMessage("shipped", childKeyProperty);
    sendMessage("own", "");
    splitQueue();
    queueNumber = 0;
    assertThat(pullBodies(3)).containsExactly("own");

    commitOffset(5);

    queueNumber = 1;
    assertThat(queryOffset(tool)).as("offset of the child").isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newConsumerKeepsItsSeekAfterAReset(boolean isResetConfirmed) throws Exception {
    sendMessages(5);
    commitOffset(5);
    reconnectConsumer();
    resetToEarliest();
    if (isResetConfirmed) {
      assertThat(queryOffset(consumer)).isEqualTo("0");
      commitOffset(5);
      reconnectConsumer();
    }
    sendHeartbeat(LITE_PULL, CLUSTERING);
    assertSuccess(invokeOnQueue(consumer, RequestCode.GET_MIN_OFFSET, Map.of()));
    queryEndOffset();
    assertThat(pullLiteBodies(1)).hasSize(4);
    commitOffset(2);

    assertThat(pullLiteBodies(2)).as("messages after the seek").hasSize(3);
    assertThat(queryOffset(tool)).isEqualTo("2");
  }

  @Test
  void orderlyMemberThatRegainsALockRewindsTheGroupToItsOffset() throws Exception {
    sendMessages(5);
    commitOffset(5);
    reconnectConsumer();
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(tryLock("member")).isTrue();

    commitOffset(2);
    assertThat(queryOffset(tool)).as("offset after the resumption").isEqualTo("2");

    assertThat(tryLock("member")).isTrue();
    commitOffset(1);
    assertThat(queryOffset(tool)).as("offset after an outdated commit").isEqualTo("2");
  }

  @Test
  void broadcastConsumerStartsAtItsHeartbeatAfterAnotherGroupsQuery() throws Exception {
    sendHeartbeat(PUSH, BROADCASTING);
    sendMessages(3);
    queryEndOffset();
    sendMessages(1);
    queryEndOffset();

    assertThat(pullBodies(3)).hasSize(4);
  }

  @Test
  void broadcastConsumerOfANewTopicStartsAtItsStartTime() throws Exception {
    sendMessages(1);
    // A start includes the messages of its own millisecond.
    Thread.sleep(5);
    ConsumerRunningInfo info = new ConsumerRunningInfo();
    info.getProperties().put("consumeFromWhere", "CONSUME_FROM_LAST_OFFSET");
    info.getProperties().put("messageModel", BROADCASTING);
    info.getSubscriptionSet().add(new SubscriptionData(topic, "*"));
    info.getProperties()
        .put(ConsumerRunningInfo.PROP_CONSUMER_START_TIMESTAMP, "" + System.currentTimeMillis());
    consumer.setResponseBody(RequestCode.GET_CONSUMER_RUNNING_INFO, info.encode());
    sendMessages(3);
    Thread.sleep(5);
    queryEndOffset();

    RemotingCommand response = pullQueue(4);
    // A stalled node answers without messages, but with the offset at which the client continues.
    long nextOffset = Long.parseLong(response.getExtFields().get("nextBeginOffset"));
    List<String> bodies =
        response.getCode() == ResponseCode.SUCCESS
            ? decodeBodies(response)
            : pullBodies(nextOffset);
    assertThat(bodies).as("messages since the start, after %s", response).hasSize(3);
  }

  @Test
  void litePullConsumerCommitsAReplayThatEndsAtItsOldOffset() throws Exception {
    sendMessages(5);
    sendHeartbeat(LITE_PULL, CLUSTERING);
    commitOffset(5);
    resetToEarliest();
    assertMovedToStart(5);
    // The client prefetches all that it gets, and then reports each offset that it has polled.
    int polledCount = pullLiteBodies(0).size();
    assertThat(pullLiteBodies(polledCount)).isEmpty();
    commitOffset(5);
    assertThat(queryOffset(tool)).as("offset after an outdated report").isEqualTo("0");
    commitOffset(polledCount);
    assertThat(pullLiteBodies(polledCount)).hasSize(5 - polledCount);
    commitOffset(5);
    assertThat(queryOffset(tool)).as("offset after the replay").isEqualTo("5");
  }

  @Test
  void resetOfAStoppedBroadcastGroupLeavesNoSubscription() throws Exception {
    sendMessages(3);
    sendHeartbeat(PUSH, BROADCASTING);
    AdminClient admin = openNativeClient().newAdminClient();
    // A heartbeat waits only briefly for the controller.
    awaitAssertion(
        () ->
            assertThat(admin.describeCluster().getAttributes().getValues("%RETRY%" + group))
                .isNotEmpty());
    assertSuccess(invokeOnQueue(consumer, RequestCode.UNREGISTER_CLIENT, Map.of()));

    assertThat(requestReset().getRemark()).as("refusal").contains("none is connected");

    sendHeartbeat(PUSH, BROADCASTING);
    assertThat(pullBodies(0)).hasSize(3);

    assertThat(listSubscribedTopics()).as("subscribed topics").doesNotContain(topic);
  }

  @Test
  void offsetOfADeletedTopicIsNotUsedAfterAReconnection() throws Exception {
    sendMessages(3);
    assertThat(pullBodies(0)).hasSize(3);
    recreateTopic();
    reconnectConsumer();
    sendHeartbeat(LITE_PULL, CLUSTERING);

    assertThat(pullLiteBodies(3)).isEqualTo(createBodies(5));
    commitOffset(5);

    assertThat(pullBodies(5)).isEqualTo(createBodies(5));
    assertThat(queryOffset(tool)).as("offset in the new topic").asLong().isEqualTo(secondBase);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pullConsumerOfANewGroupCommitsAnOffsetThatItHasChosen(boolean isLitePull) throws Exception {
    sendMessages(5);
    sendHeartbeat(LITE_PULL, CLUSTERING);
    if (isLitePull) {
      assertSuccess(invokeOnQueue(consumer, RequestCode.GET_MIN_OFFSET, Map.of()));
    }
    assertThat(isLitePull ? pullLiteBodies(3) : pullBodies(3)).hasSize(2);

    commitOffset(5);

    assertThat(queryOffset(tool)).isEqualTo("5");
  }

  @Test
  void restartedConsumerReleasesItsLockInARebalance() throws Exception {
    consumer.setResponseBody(RequestCode.GET_CONSUMER_STATUS_FROM_CLIENT, new byte[0]);
    lockInEarlierProcess();
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(tryLock("member")).isTrue();

    assertSuccess(
        consumer.invokeRequest(RequestCode.UNLOCK_BATCH_MQ, Map.of(), createLockBody("member")));

    assertThat(tryLock("successor")).as("successor's lock").isTrue();
  }

  @Test
  void restartedBroadcastConsumerDoesNotUseTheOffsetOfADeletedTopic() throws Exception {
    sendMessages(3);
    sendHeartbeat(PUSH, BROADCASTING);
    assertThat(pullBodies(0)).hasSize(3);
    recreateTopic();
    reconnectConsumer();

    sendHeartbeat(PUSH, BROADCASTING);

    RemotingCommand response = pullQueue(3);
    assertThat(
            response.getCode() == ResponseCode.PULL_OFFSET_MOVED
                ? pullBodies(0)
                : decodeBodies(response))
        .as("messages of the new topic")
        .contains("body-0");
  }

  @Test
  @ExpectedFailure(
      bug = "remoting-lite-pull-commit-ignored-after-replay",
      message = "offset after the replay")
  void litePullConsumerCommitsAReplayOfOneMessage() throws Exception {
    sendMessages(1);
    sendHeartbeat(LITE_PULL, CLUSTERING);
    commitOffset(1);
    resetToEarliest();
    assertMovedToStart(1);
    assertThat(pullLiteBodies(0)).hasSize(1);

    commitOffset(1);

    assertThat(queryOffset(tool)).as("offset after the replay").isEqualTo("1");
  }

  @Test
  void broadcastLitePullBeforeItsHeartbeatStartsAChildAtItsOffsetInTheParent() throws Exception {
    sendMessage("read", childKeyProperty);
    splitQueue();
    sendMessage("missed", "");
    readTopic(topic, 2);
    queueNumber = 0;
    pullLiteBodies(1);
    queueNumber = 1;

    queryEndOffset();

    assertThat(pullLiteBodies(2)).as("messages since the split").containsExactly("missed");
  }

  @Test
  void broadcastLitePullThatRestartsBeforeItPollsAChildSkipsNothing() throws Exception {
    sendMessage("created", childKeyProperty);
    sendMessage("own", "");
    splitQueue();
    for (int startCount = 0; startCount < 2; startCount++) {
      reconnectConsumer();
      setClientOffsets(Map.of(new MessageQueue(topic, "group-0", 1), -1L));
      sendHeartbeat(LITE_PULL, BROADCASTING);
      queueNumber = 0;
      assertThat(pullLiteBodies(0)).isEmpty();
      queueNumber = 1;
      queryEndOffset();
      assertThat(pullLiteBodies(2)).containsExactly("created");
      queueNumber = 0;
      for (int pullCount = 0; pullCount < 3; pullCount++) {
        assertThat(pullLiteBodies(0)).as("messages before a commit in the child").isEmpty();
      }
    }

    setClientOffsets(Map.of(new MessageQueue(topic, "group-0", 1), 1L));

    awaitAssertion(() -> assertThat(pullLiteBodies(0)).containsExactly("own"));
  }

  @Test
  void broadcastLitePullNeedsNoCommitInAChildWithoutInheritedMessages() throws Exception {
    sendMessage("own", "");
    splitQueue();
    sendHeartbeat(LITE_PULL, BROADCASTING);
    queueNumber = 0;
    assertThat(pullLiteBodies(0)).isEmpty();
    queueNumber = 1;
    queryEndOffset();
    assertThat(pullLiteBodies(1)).isEmpty();

    queueNumber = 0;
    awaitAssertion(() -> assertThat(pullLiteBodies(0)).containsExactly("own"));
  }

  @Test
  void broadcastConsumerThatFindsATopicLateOrSendsNoHeartbeatStartsAtItsStart() throws Exception {
    long topicCreationMs = System.currentTimeMillis() - 5000;
    sendMessages(1);
    // A queue whose messages are all from the last 60 s counts as new.
    Thread.sleep(62_000);
    long startMs = System.currentTimeMillis();
    sendMessages(3);
    // A start includes the messages of its own millisecond.
    Thread.sleep(5);

    setBroadcastStart(startMs);
    // The scheduled heartbeat, which makes start() omit its own, does not have the consumer yet.
    assertSuccess(
        consumer.invokeRequest(RequestCode.HEART_BEAT, Map.of(), "{\"clientID\":\"member\"}"));
    queryEndOffset();
    List<String> withoutHeartbeat = pullBodies(4);
    reconnectConsumer();
    setBroadcastStart(topicCreationMs);
    sendHeartbeat(PUSH, BROADCASTING);
    queryEndOffset();

    assertThat(List.of(withoutHeartbeat.size(), pullBodies(4).size())).containsExactly(3, 4);
  }

  private void setBroadcastStart(long startMs) {
    ConsumerRunningInfo info = new ConsumerRunningInfo();
    info.getProperties().put("consumeFromWhere", "CONSUME_FROM_LAST_OFFSET");
    info.getProperties().put("messageModel", BROADCASTING);
    info.getProperties().put(ConsumerRunningInfo.PROP_CONSUMER_START_TIMESTAMP, "" + startMs);
    info.getSubscriptionSet().add(new SubscriptionData(topic, "*"));
    consumer.setResponseBody(RequestCode.GET_CONSUMER_RUNNING_INFO, info.encode());
  }

  @Test
  void newGroupWhoseClockIsAheadStartsBeforeALateFirstHeartbeat() throws Exception {
    fillLongQueue();
    Map<String, ?> retrySubscription =
        Map.of(
            "topic",
            "%RETRY%" + group,
            "subString",
            "*",
            "subVersion",
            System.currentTimeMillis() + 600_000);
    sendMessages(3);
    Thread.sleep(5);

    sendHeartbeat(
        PUSH, CLUSTERING, List.of(Map.of("topic", topic, "subString", "*"), retrySubscription));

    assertThat(Long.parseLong(queryOffset(consumer)))
        .as("start of the group")
        .isLessThanOrEqualTo(101_000);
  }

  @Test
  void routeWithNewQueuesMakesItsConsumerRebalance() throws Exception {
    sendHeartbeat(PUSH, BROADCASTING);
    // The creation of the retry topic and the first route request a rebalance too.
    readTopic("%RETRY%" + group, 0);
    assertSuccess(invokeOnQueue(consumer, RequestCode.GET_ROUTEINFO_BY_TOPIC, Map.of()));
    Thread.sleep(2000);
    queryEndOffset();
    int earlierCount = consumer.getServerRequestCount();

    splitQueue();

    awaitAssertion(
        () -> {
          assertSuccess(invokeOnQueue(consumer, RequestCode.GET_ROUTEINFO_BY_TOPIC, Map.of()));
          assertThat(consumer.getServerRequestCount()).isGreaterThan(earlierCount);
        });
  }

  @Test
  void broadcastConsumerGetsAKeysMessagesInOrderAcrossASplit() throws Exception {
    sendHeartbeat(PUSH, BROADCASTING);
    sendMessage("created", childKeyProperty);
    assertThat(pullBodies(0)).containsExactly("created");
    sendMessage("paid", childKeyProperty);
    sendMessage("own", "");
    splitQueue();
    sendMessage("shipped", childKeyProperty);
    queueNumber = 0;
    assertThat(pullQueue(1).getExtFields())
        .as("parent before the child's start")
        .containsEntry("nextBeginOffset", "1");
    queueNumber = 1;
    queryEndOffset();
    setOrderlyBroadcastReport(-1);
    assertThat(pullQueue(4).getCode())
        .as("child during the parent's call")
        .isEqualTo(ResponseCode.SERVICE_NOT_AVAILABLE);

    setOrderlyBroadcastReport(1);

    assertThat(pullQueue(4).getExtFields()).containsEntry("nextBeginOffset", "1");
    assertThat(pullAllBodies(1)).containsExactly("paid", "shipped");
    queueNumber = 0;
    assertThat(pullBodies(1)).containsExactly("own");
  }

  @Test
  void broadcastConsumerThatReachesABrokerGroupLateStartsAtItsSubscription() throws Exception {
    sendMessages(1);
    // A queue whose messages are all from the last 60 s counts as new.
    Thread.sleep(62_000);
    ConsumerRunningInfo info = new ConsumerRunningInfo();
    info.getProperties().put("consumeFromWhere", "CONSUME_FROM_LAST_OFFSET");
    info.getProperties().put("messageModel", BROADCASTING);
    info.getSubscriptionSet().add(new SubscriptionData(topic, "*"));
    info.getProperties()
        .put(ConsumerRunningInfo.PROP_CONSUMER_START_TIMESTAMP, "" + System.currentTimeMillis());
    sendHeartbeat(PUSH, BROADCASTING, List.of(Map.of("topic", "other", "subString", "*")));
    sendMessages(3);
    // A start includes the messages of its own millisecond.
    Thread.sleep(5);
    ProcessQueueInfo otherQueue = new ProcessQueueInfo();
    otherQueue.setCommitOffset(1);
    otherQueue.setLastConsumeTimestamp(System.currentTimeMillis());
    info.getMqTable().put(new MessageQueue(topic, "group-1", 0), otherQueue);
    consumer.setResponseBody(RequestCode.GET_CONSUMER_RUNNING_INFO, info.encode());
    sendHeartbeat(
        PUSH,
        BROADCASTING,
        List.of(
            Map.of("topic", "other", "subString", "*"), Map.of("topic", topic, "subString", "*")));
    sendMessages(1);
    queryEndOffset();

    assertThat(pullBodies(5)).as("messages since a later heartbeat added the topic").hasSize(1);

    reconnectConsumer();
    consumer.setResponseBody(RequestCode.GET_CONSUMER_RUNNING_INFO, info.encode());
    sendHeartbeat(PUSH, BROADCASTING);
    queryEndOffset();
    assertThat(pullBodies(5)).as("messages since the consumer's start").hasSize(4);
  }

  private void setOrderlyBroadcastReport(long firstQueueOffset) {
    ConsumerRunningInfo info = new ConsumerRunningInfo();
    info.getProperties().put("messageModel", BROADCASTING);
    info.getProperties().put(ConsumerRunningInfo.PROP_CONSUME_ORDERLY, "true");
    ProcessQueueInfo queue = new ProcessQueueInfo();
    queue.setCommitOffset(firstQueueOffset);
    queue.setLastConsumeTimestamp(System.currentTimeMillis());
    info.getMqTable().put(new MessageQueue(topic, "group-0", 0), queue);
    consumer.setResponseBody(RequestCode.GET_CONSUMER_RUNNING_INFO, info.encode());
  }

  @Test
  void pullThatASeekHasAbandonedDoesNotTakeTheReset() throws Exception {
    sendMessages(5);
    sendHeartbeat(LITE_PULL, CLUSTERING);
    commitOffset(5);
    startLongPoll(5);
    assertSuccess(invokeOnQueue(consumer, RequestCode.GET_MIN_OFFSET, Map.of()));
    assertThat(pullLiteBodies(2)).hasSize(3);

    resetToEarliest();

    assertThat(consumer.readResponse().getCode())
        .as("abandoned pull")
        .isNotEqualTo(ResponseCode.PULL_OFFSET_MOVED);
    assertMovedToStart(5);
  }

  @Test
  void memberOfAChildReplaysItsInheritedMessagesAfterAReset() throws Exception {
    sendMessage("created", childKeyProperty);
    commitOffset(1);
    splitQueue();
    sendMessage("paid", childKeyProperty);
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(tryLock("member")).isTrue();
    assertThat(pullBodies(1)).containsExactly("paid");
    startLongPoll(2);

    assertSuccess(requestTopicReset(tool, topic, 1));

    // A long poll can also end at its timeout.
    while (consumer.readResponse().getCode() != ResponseCode.PULL_OFFSET_MOVED) {
      startLongPoll(2);
    }
    assertThat(tryLock(tool, "other")).as("lock before the member's release").isFalse();
    assertThat(pullAllBodies(0)).containsExactly("created", "paid");
    queueNumber = 0;
    assertThat(pullBodies(0)).as("messages of the parent").isEmpty();
  }

  @Test
  void rangeQueryOfAPullConsumerDoesNotUndoAReset() throws Exception {
    sendMessages(5);
    commitOffset(3);
    reconnectConsumer();
    resetToEarliest();
    sendHeartbeat(LITE_PULL, CLUSTERING);

    assertSuccess(invokeOnQueue(consumer, RequestCode.GET_MIN_OFFSET, Map.of()));
    pullQueue(3);
    commitOffset(5);

    assertThat(queryOffset(tool)).as("offset after the outdated commit").isEqualTo("0");
    assertMovedToStart(5);
  }

  @Test
  void reportOfAFormerOwnerDoesNotUndoAForwardReset() throws Exception {
    sendMessages(5);
    sendHeartbeat(LITE_PULL, CLUSTERING);
    assertThat(pullBodies(0)).hasSize(5);
    commitOffset(0);
    confirmResetToLatest();

    reportOffset(0);

    assertThat(queryOffset(tool)).as("offset after the former owner's report").isEqualTo("5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newPullConsumerKeepsItsOwnOffsetAfterAConfirmedReset(boolean reportsFirst) throws Exception {
    sendMessages(5);
    commitOffset(0);
    confirmResetToLatest();
    reconnectConsumer();
    sendHeartbeat(LITE_PULL, CLUSTERING);
    if (reportsFirst) {
      reportOffset(1);
    }

    assertThat(pullBodies(1)).hasSize(4);
    reportOffset(2);

    assertThat(queryOffset(tool)).isEqualTo("2");
    assertThat(pullBodies(2)).hasSize(3);
  }

  @Test
  void commitThatHasNoEffectFails() throws Exception {
    sendMessages(3);
    RemotingCommand beyondEnd =
        invokeOnQueue(tool, RequestCode.UPDATE_CONSUMER_OFFSET, Map.of("commitOffset", 4));
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(tryLock("member")).isTrue();
    RemotingCommand locked =
        invokeOnQueue(tool, RequestCode.UPDATE_CONSUMER_OFFSET, Map.of("commitOffset", 2));

    assertThat(List.of(beyondEnd.getCode(), locked.getCode()))
        .as("response to the commit")
        .containsOnly(ResponseCode.ILLEGAL_OPERATION);
    assertThat(queryOffset(tool)).isEqualTo("0");
  }

  @Test
  void reconnectedMemberDiscardsItsBufferBeforeItRegainsASplitQueue() throws Exception {
    lockChild();
    reconnectConsumer();
    queueNumber = 0;

    assertLockRequiresReset();

    assertThat(queryOffset(consumer)).isEqualTo("3");
  }

  @Test
  void reconnectedMemberKeepsASplitQueueAtItsGroupsOffset() throws Exception {
    lockChild();
    reconnectConsumer();

    queueNumber = 0;
    setClientOffsets(
        Map.of(
            new MessageQueue(topic, "group-0", 0), 3L, new MessageQueue(topic, "group-0", 1), 0L));
    assertThat(tryLock("member")).isTrue();
  }

  @Test
  void resetRewindsAChildInAnotherBrokerGroup() throws Exception {
    AdminClient admin = openNativeClient().newAdminClient();
    String movedTopic = createName("moved");
    RawClient home = createOneQueueTopic(admin, movedTopic);
    IntFunction<Map<String, ?>> queue =
        number ->
            Map.of(
                "consumerGroup", group, "topic", movedTopic, "queueId", number, "commitOffset", 2);
    for (String key : List.of(createKey(0), createKey(15))) {
      assertSuccess(
          home.invokeRequest(
              RequestCode.SEND_MESSAGE_V2,
              Map.of("a", group, "b", movedTopic, "e", 0, "i", SHARDING_KEY + "\1" + key),
              "created"));
    }
    assertSuccess(home.invokeRequest(RequestCode.UPDATE_CONSUMER_OFFSET, queue.apply(0), ""));
    // With a queue for each broker group, half of the topic moves.
    admin.getGrowth().raiseQueueCount(movedTopic, TestCluster.GROUP_COUNT);
    awaitAssertion(
        () -> assertThat(admin.describeCluster().getTopic(movedTopic).listGroupIds()).hasSize(2));

    for (List<String> expectedOffsets : List.of(List.of("2", "2"), List.of("0", "1"))) {
      for (int number = 0; number < 2; number++) {
        assertThat(
                home.invokeRequest(RequestCode.QUERY_CONSUMER_OFFSET, queue.apply(number), "")
                    .getExtFields())
            .as("offset of queue %d", number)
            .containsEntry("offset", expectedOffsets.get(number));
      }
      assertSuccess(requestTopicReset(home, movedTopic, 1));
    }
  }

  /** The copied history of a split queue begins at its own first message. */
  @Test
  void newGroupReadsAllOfAShortSplitQueueThatHasMoved() throws Exception {
    AdminClient admin = openNativeClient().newAdminClient();
    String movedTopic = createName("moved");
    RawClient home = createOneQueueTopic(admin, movedTopic);
    // Broker group 0 has the lower hashes, which queue 0 keeps.
    int movedNumber = 1 - admin.describeTopic(movedTopic).listGroupIds().getFirst();
    Producer nativeProducer = addResource(openNativeClient().newProducer());
    for (int sixteenth : movedNumber == 1 ? List.of(0, 15) : List.of(15, 0)) {
      nativeProducer.send(
          Message.builder(movedTopic).key(createKey(sixteenth)).body("body").build());
    }
    admin.getGrowth().raiseQueueCount(movedTopic, TestCluster.GROUP_COUNT);
    Map<String, ?> queue =
        Map.of("consumerGroup", group, "topic", movedTopic, "queueId", movedNumber);
    awaitAssertion(
        () ->
            assertThat(home.invokeRequest(RequestCode.GET_MIN_OFFSET, queue, "").getExtFields())
                .containsEntry("offset", "1"));

    assertThat(
            assertSuccess(home.invokeRequest(RequestCode.QUERY_CONSUMER_OFFSET, queue, ""))
                .getExtFields())
        .containsEntry("offset", "1");
  }

  @Test
  void offsetIdsAndRecallHandlesSurviveAMove() throws Exception {
    AdminClient admin = openNativeClient().newAdminClient();
    String movedTopic = createName("moved");
    RawClient home = createOneQueueTopic(admin, movedTopic);
    List<Map<String, String>> results = new ArrayList<>();
    for (String delay : List.of("", "\2TIMER_DELAY_SEC\1" + 3600)) {
      for (int sixteenth : List.of(0, 15)) {
        String properties =
            SHARDING_KEY
                + "\1"
                + createKey(sixteenth)
                + "\2UNIQ_KEY\1key-"
                + results.size()
                + delay;
        results.add(
            assertSuccess(
                    home.invokeRequest(
                        RequestCode.SEND_MESSAGE_V2,
                        Map.of("a", group, "b", movedTopic, "e", 0, "i", properties),
                        "body-" + results.size()))
                .getExtFields());
      }
    }
    // With a queue for each broker group, half of the topic moves.
    admin.getGrowth().raiseQueueCount(movedTopic, TestCluster.GROUP_COUNT);
    awaitAssertion(
        () -> assertThat(admin.describeCluster().getTopic(movedTopic).listGroupIds()).hasSize(2));

    for (int number = 0; number < 2; number++) {
      Map<String, ?> pull =
          Map.of(
              "consumerGroup",
              group,
              "topic",
              movedTopic,
              "queueId",
              number,
              "queueOffset",
              0,
              "maxMsgNums",
              32);
      assertSuccess(home.invokeRequest(RequestCode.QUERY_CONSUMER_OFFSET, pull, ""));
      RemotingCommand response;
      // A node that learns of the split during a pull makes the client repeat it.
      do {
        response = home.invokeRequest(RequestCode.PULL_MESSAGE, pull, "");
      } while (response.getCode() == ResponseCode.PULL_NOT_FOUND);
      var delivered =
          MessageDecoder.decodes(ByteBuffer.wrap(assertSuccess(response).getBody())).getFirst();
      assertSuccess(
          home.invokeRequest(
              RequestCode.CONSUMER_SEND_MSG_BACK,
              Map.of(
                  "group",
                  group,
                  "offset",
                  delivered.getCommitLogOffset(),
                  "originMsgId",
                  delivered.getMsgId(),
                  "delayLevel",
                  -1),
              ""));
    }
    assertThat(getBodies(readTopic("%DLQ%" + group, 2)))
        .containsExactlyInAnyOrder("body-0", "body-1");
    for (int index = 0; index < results.size(); index++) {
      long position = MessageDecoder.decodeMessageId(results.get(index).get("msgId")).getOffset();
      assertThat(
              decodeBodies(
                  assertSuccess(
                      home.invokeRequest(
                          RequestCode.VIEW_MESSAGE_BY_ID, Map.of("offset", position), ""))))
          .containsExactly("body-" + index);
    }
    for (Map<String, String> timer : results.subList(2, 4)) {
      assertSuccess(
          home.invokeRequest(
              RequestCode.RECALL_MESSAGE,
              Map.of(
                  "topic",
                  movedTopic,
                  "producerGroup",
                  group,
                  "recallHandle",
                  timer.get("recallHandle")),
              ""));
    }
  }

  @Test
  void resetToTheEndKeepsTheMessagesThatWaitForATransaction() throws Exception {
    commitOffset(0);
    String transactionId = sendHalfMessage(childKeyProperty);
    splitQueue();
    sendMessage("paid", childKeyProperty);
    sendHeartbeat(LITE_PULL, CLUSTERING);

    assertSuccess(requestTopicReset(tool, topic, -1));

    assertThat(queryOffset(tool)).as("offset of the child").isEqualTo("0");
    assertMovedToStart(0);
    endTransaction(transactionId, MessageSysFlag.TRANSACTION_COMMIT_TYPE);
    awaitAssertion(() -> assertThat(pullBodies(0)).containsExactly("created", "paid"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void resetKeepsWaitingMessagesInEachOrderOfBrokerGroups(int firstGroupId) throws Exception {
    PomeloClient client = openNativeClient();
    AdminClient admin = client.newAdminClient();
    String movedTopic = createName("moved");
    admin.createTopic(movedTopic, 1, TopicSettings.NONE);
    admin.createTopic(TopicNames.getRetryTopic(group), 1, TopicSettings.NONE);
    List<Message.Builder> messages =
        IntStream.range(0, 16).mapToObj(i -> Message.builder(movedTopic).key("key-" + i)).toList();
    var transactionProducer =
        addResource(client.newTransactionProducer(group, _ -> TransactionState.UNKNOWN));
    List<Transaction> transactions =
        messages.stream()
            .map(message -> transactionProducer.prepare(message.body("created").build()))
            .toList();
    admin.getGrowth().raiseQueueCount(movedTopic, TestCluster.GROUP_COUNT);
    Producer nativeProducer = addResource(client.newProducer());
    messages.forEach(message -> nativeProducer.send(message.body("paid").build()));

    for (int groupId : List.of(firstGroupId, 1 - firstGroupId)) {
      assertSuccess(requestTopicReset(addResource(new RawClient(3 * groupId)), movedTopic, -1));
    }
    transactions.forEach(Transaction::commit);
    messages.forEach(message -> nativeProducer.send(message.body("shipped").build()));

    Map<String, String> bodiesByKey = new ConcurrentHashMap<>();
    addResource(
        client
            .newConsumer(group)
            .topics(movedTopic)
            .start(
                message ->
                    bodiesByKey.merge(
                        message.getKey(), message.getBodyAsString() + ";", String::concat)));
    awaitAssertion(
        () ->
            assertThat(bodiesByKey.values())
                .hasSameSizeAs(messages)
                .allMatch(bodies -> bodies.contains("shipped")));
    assertThat(bodiesByKey.values()).allMatch(bodies -> bodies.startsWith("created;paid;"));
  }

  @Test
  void replayAfterASplitFollowsTheNativeCallOfItsKey() throws Exception {
    PomeloClient client = openNativeClient();
    Producer nativeProducer = addResource(client.newProducer());
    Message.Builder message = Message.builder(topic).key(childKey);
    nativeProducer.send(message.body("created").build());
    commitOffset(1);
    splitQueue();
    nativeProducer.send(message.body("paid").build());
    List<String> bodies = new CopyOnWriteArrayList<>();
    CountDownLatch callEnd = new CountDownLatch(1);
    addResource(
        client
            .newConsumer(group)
            .topics(topic)
            .start(
                received -> {
                  bodies.add(received.getBodyAsString());
                  callEnd.await();
                }));
    FutureTask<RemotingCommand> reset = new FutureTask<>(() -> requestTopicReset(tool, topic, 1));

    try {
      awaitAssertion(() -> assertThat(bodies).containsExactly("paid"));
      Thread.ofVirtual().start(reset);
      Awaitility.await("no replay during the call")
          .during(Duration.ofSeconds(1))
          .atMost(TIMEOUT)
          .dontCatchUncaughtExceptions()
          .until(() -> bodies.size() == 1);
    } finally {
      callEnd.countDown();
    }

    assertSuccess(reset.get());
    awaitAssertion(() -> assertThat(bodies).endsWith("created", "paid"));
  }

  /** A 4.9.8 client pulls at -1 if its last offset query has failed. */
  @Test
  void pushConsumerWithoutAnOffsetContinuesAtThatOfItsGroup() throws Exception {
    sendMessages(5);
    commitOffset(4);
    sendHeartbeat(PUSH, CLUSTERING);

    assertThat(pullBodies(-1)).as("uncommitted messages").containsExactly("body-4");
  }

  @Test
  void pushConsumerOfAGroupWithoutAnOffsetSkipsNothing() throws Exception {
    sendHeartbeat(PUSH, CLUSTERING);
    sendMessages(5);

    assertThat(pullBodies(-1)).isEqualTo(createBodies(5));
  }

  /** These are the requests of {@code resetOffsetByTimestampOld}. */
  @Test
  void toolsCommitOfEachQueuesEndKeepsTheMessagesThatWaitForATransaction() throws Exception {
    sendMessage("earlier", childKeyProperty);
    commitOffset(0);
    String transactionId = sendHalfMessage(childKeyProperty);
    splitQueue();
    sendMessage("paid", childKeyProperty);

    for (queueNumber = 0; queueNumber < 2; queueNumber++) {
      String endOffset =
          invokeOnQueue(tool, RequestCode.GET_MAX_OFFSET, Map.of()).getExtFields().get("offset");
      assertSuccess(
          invokeOnQueue(
              tool, RequestCode.UPDATE_CONSUMER_OFFSET, Map.of("commitOffset", endOffset)));
    }
    queueNumber = 1;
    endTransaction(transactionId, MessageSysFlag.TRANSACTION_COMMIT_TYPE);
    sendMessage("shipped", childKeyProperty);

    sendHeartbeat(PUSH, CLUSTERING);
    long startOffset = Long.parseLong(queryOffset(consumer));
    awaitAssertion(
        () -> assertThat(pullAllBodies(startOffset)).containsExactly("created", "paid", "shipped"));
  }

  /** One request for a change of progress has at most 512 offsets. */
  @Test
  void resetOfOver512QueuesInABrokerGroupReplaysEveryChild() throws Exception {
    PomeloClient client = openNativeClient();
    AdminClient admin = client.newAdminClient();
    String wideTopic = createName("wide");
    admin.createTopic(wideTopic, 260 * TestCluster.GROUP_COUNT, TopicSettings.NONE);
    addResource(() -> admin.deleteTopic(wideTopic));
    Producer nativeProducer = addResource(client.newProducer());
    int keyCount = 2000;
    for (String body : List.of("created", "paid")) {
      if (body.equals("paid")) {
        admin.getGrowth().raiseQueueCount(wideTopic, 520 * TestCluster.GROUP_COUNT);
      }
      IntStream.range(0, keyCount)
          .mapToObj(index -> Message.builder(wideTopic).key("key-" + index).body(body).build())
          .map(nativeProducer::sendAsync)
          .toList()
          .forEach(CompletableFuture::join);
    }
    consumeEachKeyOnce(client, wideTopic, keyCount);

    for (int groupId = 0; groupId < TestCluster.GROUP_COUNT; groupId++) {
      assertSuccess(requestTopicReset(addResource(new RawClient(3 * groupId)), wideTopic, 1));
    }

    consumeEachKeyOnce(client, wideTopic, keyCount);
  }

  private void consumeEachKeyOnce(PomeloClient client, String topicName, int keyCount) {
    Map<String, String> bodiesByKey = new ConcurrentHashMap<>();
    try (var _ =
        client
            .newConsumer(group)
            .topics(topicName)
            .start(
                message ->
                    bodiesByKey.merge(
                        message.getKey(), message.getBodyAsString() + ";", String::concat))) {
      awaitAssertion(
          () -> assertThat(bodiesByKey.values()).hasSize(keyCount).containsOnly("created;paid;"));
    }
  }

  @Test
  void newGroupReadsAllOfAKeyInAShortChild() throws Exception {
    sendMessage("created", childKeyProperty);
    splitQueue();
    sendMessage("paid", childKeyProperty);
    sendHeartbeat(PUSH, CLUSTERING);

    assertThat(queryOffset(consumer)).as("start of the child").isEqualTo("0");
    assertThat(pullAllBodies(0)).containsExactly("created", "paid");
  }

  @Test
  void newGroupStartsBeforeALateFirstHeartbeat() throws Exception {
    fillLongQueue();
    Map<String, ?> retrySubscription =
        Map.of(
            "topic", "%RETRY%" + group, "subString", "*", "subVersion", System.currentTimeMillis());
    sendMessages(3);
    Thread.sleep(5);

    sendHeartbeat(
        PUSH, CLUSTERING, List.of(Map.of("topic", topic, "subString", "*"), retrySubscription));

    assertThat(queryOffset(consumer)).as("start of the group").isEqualTo("101000");
  }

  @Test
  void orderlyConsumerSkipsADeadLetterAboveItsOffset() throws Exception {
    String blockedId;
    try (Producer nativeProducer = openNativeClient().newProducer()) {
      Message.Builder message = Message.builder(topic).key(createKeyOfFirstQueue());
      nativeProducer.send(message.body("first").build());
      blockedId =
          nativeProducer
              .send(message.key(createKeyOfFirstQueue()).body("blocked").build())
              .getMessageId();
      nativeProducer.send(message.body("last").build());
    }
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(tryLock("member")).isTrue();
    assertThat(queryOffset(consumer)).isEqualTo("0");
    awaitAssertion(() -> assertThat(pullBodies(0)).hasSize(3));

    openNativeClient().newAdminClient().getDeadLetters().addDeadLetter(group, blockedId);
    awaitAssertion(
        () -> {
          reportOffset(0);
          assertMovedToStart(3);
        });

    assertThat(queryOffset(consumer)).isEqualTo("0");
    assertThat(pullBodies(0)).as("messages after the dead letter").containsExactly("first", "last");

    resetToEarliest();
    assertMovedToStart(3);
    assertThat(pullBodies(0)).as("messages after a reset").hasSize(3);
  }

  @Test
  void litePullCommitIncludesTheMessagesThatItsFilterHasSkipped() throws Exception {
    sendHeartbeat(LITE_PULL, CLUSTERING, "paid");
    for (String tag : List.of("paid", "created", "created")) {
      sendMessage(tag, "TAGS\1" + tag);
    }
    readTopic(topic, 3);
    assertThat(pullLiteBodies(0, "paid")).containsExactly("paid");
    reportOffset(0);
    assertThat(queryOffset(tool)).as("offset before the poll").isEqualTo("0");

    reportOffset(1);
    assertThat(queryOffset(tool)).as("offset behind the skipped messages").isEqualTo("3");

    sendMessage("paid", "TAGS\1paid");
    awaitAssertion(() -> assertThat(pullLiteBodies(3, "paid")).containsExactly("paid"));
    reportOffset(1);
    assertThat(queryOffset(tool)).asLong().as("offset before the next poll").isLessThan(4);
  }

  @Test
  void litePullCommitIncludesTheMessagesThatAnEarlierConnectionHasSkipped() throws Exception {
    sendHeartbeat(LITE_PULL, CLUSTERING, "paid");
    for (String tag : List.of("created", "paid", "created", "created")) {
      sendMessage(tag, "TAGS\1" + tag);
    }
    readTopic(topic, 4);
    assertThat(pullLiteBodies(0, "paid")).containsExactly("paid");
    reconnectConsumer();
    sendHeartbeat(LITE_PULL, CLUSTERING, "paid");

    for (int i = 0; i < 10; i++) {
      assertThat(pullLiteBodies(4, "paid")).isEmpty();
      reportOffset(0);
      assertThat(queryOffset(tool)).as("offset before the poll").isEqualTo("0");
    }
    awaitAssertion(
        () -> {
          assertThat(pullLiteBodies(4, "paid")).isEmpty();
          reportOffset(2);
          assertThat(queryOffset(tool)).as("offset behind the skipped messages").isEqualTo("4");
        });
  }

  @Test
  void orderlyMemberDiscardsItsBufferBeforeItRegainsASplitQueue() throws Exception {
    sendMessages(3);
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(tryLock("member")).isTrue();
    assertThat(queryOffset(consumer)).isEqualTo("0");
    assertThat(pullBodies(0)).hasSize(3);
    splitQueue();
    queueNumber = 0;
    // The commit succeeds once the lock has expired.
    awaitAssertion(
        () ->
            assertSuccess(
                invokeOnQueue(
                    tool, RequestCode.UPDATE_CONSUMER_OFFSET, Map.of("commitOffset", 3))));

    assertThat(tryLock("member")).as("lock with an outdated buffer").isFalse();

    awaitAssertion(
        () ->
            assertThat(consumer.readServerRequest().getCode())
                .isEqualTo(RequestCode.RESET_CONSUMER_CLIENT_OFFSET));
    awaitAssertion(() -> assertThat(tryLock("member")).isTrue());
    assertThat(queryOffset(consumer)).isEqualTo("3");
  }

  @Test
  void pausedLitePullConsumerKeepsASeekThatFollowsAReset() throws Exception {
    sendMessages(5);
    sendHeartbeat(LITE_PULL, CLUSTERING);
    assertThat(queryOffset(consumer)).isEqualTo("0");
    assertThat(pullLiteBodies(0)).hasSize(5);
    commitOffset(3);
    assertSuccess(
        invokeOnQueue(
            tool,
            RequestCode.INVOKE_BROKER_TO_RESET_OFFSET,
            Map.of("group", group, "timestamp", -1)));

    assertSuccess(invokeOnQueue(consumer, RequestCode.GET_MIN_OFFSET, Map.of()));
    queryEndOffset();

    assertThat(pullLiteBodies(1)).as("messages after the seek").isNotEmpty();
    reportOffset(2);
    assertThat(queryOffset(tool)).isEqualTo("2");
  }

  @Test
  void resetEndsALoopOfSeeks() throws Exception {
    startLitePullConsumer();
    for (int i = 0; i < 3; i++) {
      assertThat(seekTo(1)).hasSize(4);
    }
    resetToLatest();

    assertThat(seekTo(1)).as("messages after the reset").isEmpty();
    assertThat(queryOffset(tool)).isEqualTo("5");
  }

  /** A seek beyond the queue's end fails after its range query. */
  @Test
  void failedSeekDoesNotUndoAReset() throws Exception {
    startLitePullConsumer();
    sendMessages(2);
    readTopic(topic, 7);
    resetToLatest();

    assertThat(seekTo(5)).as("messages after the reset").isEmpty();
    assertThat(queryOffset(tool)).isEqualTo("7");
  }

  @Test
  void forwardSeekDoesNotSkipTheReplayOfAReset() throws Exception {
    startLitePullConsumer();
    resetToEarliest();

    assertThat(seekTo(4)).as("messages after the reset").isEmpty();
    assertThat(pullLiteBodies(0)).hasSize(5);
  }

  @Test
  void litePullConsumerKeepsASeekThatFollowsAnUnnoticedReset() throws Exception {
    startLitePullConsumer();
    var groups = openNativeClient().newAdminClient().getConsumerGroups();
    groups.applyReset(groups.planReset(group, topic, ResetTarget.toLatest()));

    assertThat(seekTo(1)).hasSize(4);
    reportOffset(2);

    assertThat(queryOffset(tool)).as("offset after the seek").isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedPullConsumerSkipsADeadLetterAboveItsOffset(boolean isLitePull) throws Exception {
    addDeadLetterAboveOffset();
    reconnectConsumer();
    sendHeartbeat(LITE_PULL, CLUSTERING);

    assertThat(queryOffset(consumer)).isEqualTo("0");
    assertThat(isLitePull ? pullLiteBodies(0) : pullBodies(0))
        .as("messages after the dead letter")
        .containsExactly("first", "second", "last");
  }

  @Test
  void runningLitePullConsumerSkipsADeadLetterAboveItsOffset() throws Exception {
    addDeadLetterAboveOffset();
    awaitAssertion(
        () -> {
          reportOffset(0);
          assertMovedToStart(4);
        });

    assertThat(pullLiteBodies(0))
        .as("messages after the dead letter")
        .containsExactly("first", "second", "last");
    assertThat(seekTo(2)).as("messages after a seek").containsExactly("blocked", "last");
  }

  @Test
  void consumerThatRestartsTwiceSkipsADeadLetterAboveItsOffset() throws Exception {
    addDeadLetterAboveOffset();
    for (int offset = 0; offset < 2; offset++) {
      reconnectConsumer();
      sendHeartbeat(LITE_PULL, CLUSTERING);
      assertThat(queryOffset(consumer)).isEqualTo(Integer.toString(offset));
      assertThat(pullLiteBodies(offset))
          .as("messages after the %s restart", offset == 0 ? "first" : "second")
          .doesNotContain("blocked");
      commitOffset(1);
    }
  }

  @Test
  void pushConsumerOmitsAcknowledgedRangesAfterACommitAndAtAnotherNode() throws Exception {
    acknowledgeAllButFailingMessages();
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(queryOffset(consumer)).isEqualTo("0");
    RemotingCommand response =
        invokeOnQueue(
            consumer, RequestCode.PULL_MESSAGE, Map.of("queueOffset", 0, "maxMsgNums", 1));
    assertThat(response.getExtFields()).containsEntry("nextBeginOffset", "2");
    commitOffset(1);

    moveToNode(1, PUSH);

    assertThat(pullBodies(2)).containsExactly("failing-2");
  }

  /** A consumer's start sends no heartbeat while the scheduled one holds its lock. */
  @Test
  void pushConsumerOmitsAcknowledgedRangesAfterAQueryBeforeItsHeartbeat() throws Exception {
    acknowledgeAllButFailingMessages();
    assertThat(queryOffset(consumer)).isEqualTo("0");
    sendHeartbeat(PUSH, CLUSTERING);

    assertThat(pullBodies(0)).containsExactly("failing-1", "failing-2");
  }

  @Test
  void litePullConsumerOmitsAcknowledgedRangesUntilItSeeks() throws Exception {
    acknowledgeAllButFailingMessages();
    sendHeartbeat(LITE_PULL, CLUSTERING);
    assertThat(queryOffset(consumer)).isEqualTo("0");
    assertThat(pullLiteBodies(0)).containsExactly("failing-1", "failing-2");

    assertThat(seekTo(0)).containsExactly("failing-1", "created", "failing-2", "paid");

    // The replay has reached only the key's first message.
    commitOffset(2);
    moveToNode(1, PUSH);
    assertThat(queryOffset(consumer)).isEqualTo("2");
    assertThat(pullBodies(2)).as("messages of the successor").containsExactly("failing-2", "paid");
  }

  @Test
  void seekToTheGroupsOffsetOmitsNothingAfterADeadLetter() throws Exception {
    addDeadLetterAboveOffset();
    moveToNode(1, LITE_PULL);
    assertThat(queryOffset(consumer)).isEqualTo("0");

    assertThat(seekTo(0)).containsExactly("first", "second", "blocked", "last");
  }

  @Test
  void repeatedCommitBelowADeadLetterDoesNotBringItBack() throws Exception {
    addDeadLetterAboveOffset();
    moveToNode(1, LITE_PULL);
    assertThat(queryOffset(consumer)).isEqualTo("0");

    commitOffset(2);
    commitOffset(2);

    assertThat(queryOffset(tool)).isEqualTo("3");
  }

  @Test
  void reconnectedBroadcastConsumerIgnoresItsGroupsFormerSubscription() throws Exception {
    sendMessages(3);
    commitOffset(0);
    resetToLatest();
    sendHeartbeat(PUSH, BROADCASTING);
    AdminClient admin = openNativeClient().newAdminClient();
    awaitAssertion(
        () ->
            assertThat(admin.describeCluster().getAttributes().getValues("%RETRY%" + group))
                .isNotEmpty());

    reconnectConsumer();

    awaitAssertion(() -> assertThat(pullBodies(1)).hasSize(2));
  }

  @Test
  void litePullConsumerFollowsAResetAcrossNodes() throws Exception {
    startLitePullConsumer();
    resetToEarliest();
    assertMovedToStart(5);
    moveToNode(1, LITE_PULL);
    assertThat(pullLiteBodies(0)).startsWith("body-0");
    moveToNode(2, LITE_PULL);

    commitOffset(4);
    assertThat(queryOffset(tool)).as("offset after a prefetched message").isEqualTo("0");
    commitOffset(1);
    assertThat(queryOffset(tool)).as("offset after a replayed message").isEqualTo("1");
  }

  @Test
  void deadLetterIsOmittedAfterASplitAndAMove() throws Exception {
    PomeloClient client = openNativeClient();
    AdminClient admin = client.newAdminClient();
    String movedTopic = createName("moved");
    RawClient home = createOneQueueTopic(admin, movedTopic);
    Producer nativeProducer = addResource(client.newProducer());
    Message.Builder message = Message.builder(movedTopic).key(createKey(15));
    nativeProducer.send(message.body("first").build());
    String blockedId = nativeProducer.send(message.body("blocked").build()).getMessageId();
    Map<String, Object> fields = new HashMap<>(Map.of("consumerGroup", group, "topic", movedTopic));
    fields.putAll(Map.of("queueId", 0, "commitOffset", 0));
    assertSuccess(home.invokeRequest(RequestCode.UPDATE_CONSUMER_OFFSET, fields, ""));
    admin.getDeadLetters().addDeadLetter(group, blockedId);

    // With a queue for each broker group, half of the topic moves.
    admin.getGrowth().raiseQueueCount(movedTopic, TestCluster.GROUP_COUNT);
    awaitAssertion(
        () -> assertThat(admin.describeCluster().getTopic(movedTopic).listGroupIds()).hasSize(2));

    // This pull drops the acknowledged ranges, so only the operator's skips can omit a message.
    fields.putAll(
        Map.of(
            "queueId", 1,
            "queueOffset", 0,
            "maxMsgNums", 32,
            "subscription", "*",
            "sysFlag", PullSysFlag.buildSysFlag(false, false, true, false)));
    RemotingCommand response =
        assertSuccess(home.invokeRequest(RequestCode.PULL_MESSAGE, fields, ""));
    assertThat(decodeBodies(response)).containsExactly("first");
    assertThat(response.getExtFields()).containsEntry("nextBeginOffset", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newGroupStartsBeforeTheMessagesBehindATransactionOfTheParent(boolean isCommitted)
      throws Exception {
    fillLongQueue();
    String transactionId = sendHalfMessage(childKeyProperty);
    splitQueue();
    sendMessage("paid", childKeyProperty);
    sendHeartbeat(PUSH, CLUSTERING);
    if (isCommitted) {
      endTransaction(transactionId, MessageSysFlag.TRANSACTION_COMMIT_TYPE);
    }

    assertThat(queryOffset(consumer)).as("start of the child").isEqualTo("101000");

    endTransaction(transactionId, MessageSysFlag.TRANSACTION_COMMIT_TYPE);
    awaitAssertion(() -> assertThat(pullBodies(101_000)).containsExactly("created", "paid"));
  }

  /** The node does not know the time of {@code CONSUME_FROM_TIMESTAMP} before the search. */
  @Test
  void startByTimeInAChildPrecedesATransactionOfTheParent() throws Exception {
    String transactionId = sendHalfMessage(childKeyProperty);
    splitQueue();
    sendMessage("paid", childKeyProperty);
    long startMs = System.currentTimeMillis();
    endTransaction(transactionId, MessageSysFlag.TRANSACTION_COMMIT_TYPE);
    sendMessage("shipped", childKeyProperty);

    assertThat(
            invokeOnQueue(
                    tool, RequestCode.SEARCH_OFFSET_BY_TIMESTAMP, Map.of("timestamp", startMs))
                .getExtFields())
        .containsEntry("offset", "0");
    assertThat(pullBodies(0)).containsExactly("created", "paid", "shipped");
  }

  @Test
  void newGroupStartsAtTheEndOfALongChild() throws Exception {
    fillLongQueue();
    splitQueue();
    sendMessage("earlier", "");
    // A start includes the messages of its own millisecond.
    Thread.sleep(5);
    sendHeartbeat(PUSH, CLUSTERING);

    assertThat(queryOffset(consumer)).as("start of the child").isEqualTo("101001");
  }

  @Test
  void newBroadcastConsumerGetsTheMessagesBehindATransactionOfTheParent() throws Exception {
    sendMessages(1);
    String transactionId = sendHalfMessage(childKeyProperty);
    splitQueue();
    sendMessage("paid", childKeyProperty);
    sendHeartbeat(PUSH, BROADCASTING);
    for (queueNumber = 0; queueNumber < 2; queueNumber++) {
      queryEndOffset();
    }
    queueNumber = 1;

    endTransaction(transactionId, MessageSysFlag.TRANSACTION_COMMIT_TYPE);

    awaitAssertion(() -> assertThat(pullBodies(1)).containsExactly("created", "paid"));
  }

  @Test
  void newBroadcastConsumerStartsAChildAtItsSubscription() throws Exception {
    sendMessages(1);
    splitQueue();
    sendMessage("earlier", "");
    // A start includes the messages of its own millisecond.
    Thread.sleep(5);
    sendHeartbeat(PUSH, BROADCASTING);
    sendMessage("later", "");
    readTopic(topic, 3);
    for (queueNumber = 0; queueNumber < 2; queueNumber++) {
      queryEndOffset();
    }
    // The consumer's pull of the parent shows that the queries were its own.
    queueNumber = 0;
    assertThat(pullBodies(1)).isEmpty();

    queueNumber = 1;
    assertThat(pullBodies(3)).as("first messages of the child").containsExactly("later");
  }

  /** Its first heartbeat follows {@code start()} by 1 s. */
  @ParameterizedTest
  @ValueSource(strings = {CLUSTERING, BROADCASTING})
  void litePullConsumerStartsAtItsSubscription(String messageModel) throws Exception {
    fillLongQueue();
    Map<String, ?> subscription =
        Map.of("topic", topic, "subString", "*", "subVersion", System.currentTimeMillis());
    sendMessages(3);
    Thread.sleep(5);
    sendHeartbeat(LITE_PULL, messageModel, List.of(subscription));
    if (messageModel.equals(CLUSTERING)) {
      assertThat(queryOffset(consumer)).isNull();
    }
    queryEndOffset();

    assertThat(pullLiteBodies(101_003)).as("messages since subscribe()").hasSize(3);
  }

  /** Leaves a consumer that has pulled five messages, and has committed three. */
  private void startLitePullConsumer() throws Exception {
    sendMessages(5);
    sendHeartbeat(LITE_PULL, CLUSTERING);
    assertThat(queryOffset(consumer)).isEqualTo("0");
    assertThat(pullLiteBodies(0)).hasSize(5);
    commitOffset(3);
  }

  /** Leaves offsets 0 and 2 unacknowledged, and 1 and 3 acknowledged. */
  private void acknowledgeAllButFailingMessages() {
    PomeloClient client = openNativeClient();
    Producer nativeProducer = addResource(client.newProducer());
    Message.Builder failing = Message.builder(topic).key(createKeyOfFirstQueue());
    Message.Builder order = Message.builder(topic).key(createKeyOfFirstQueue());
    nativeProducer.send(failing.body("failing-1").build());
    nativeProducer.send(order.body("created").build());
    nativeProducer.send(failing.body("failing-2").build());
    nativeProducer.send(order.body("paid").build());
    try (var _ =
        client
            .newConsumer(group)
            .topics(topic)
            .start(
                message -> {
                  if (message.getBodyAsString().startsWith("failing")) {
                    throw new IllegalStateException("scripted failure");
                  }
                })) {
      awaitAssertion(
          () ->
              assertThat(client.newAdminClient().getConsumerGroups().listSubscriptions(group))
                  .anyMatch(subscription -> subscription.lag() == 2));
    }
  }

  /** Replaces the consumer's connection with one to {@code nodeId}. */
  private void moveToNode(int nodeId, String consumeType) throws Exception {
    consumer.close();
    consumer = addResource(new RawClient(nodeId));
    sendHeartbeat(consumeType, CLUSTERING);
  }

  private List<String> seekTo(long offset) throws Exception {
    assertSuccess(invokeOnQueue(consumer, RequestCode.GET_MIN_OFFSET, Map.of()));
    queryEndOffset();
    return pullLiteBodies(offset);
  }

  private void resetToLatest() throws Exception {
    assertSuccess(
        invokeOnQueue(
            tool,
            RequestCode.INVOKE_BROKER_TO_RESET_OFFSET,
            Map.of("group", group, "timestamp", -1)));
  }

  /** Dead-letters the third of four messages that a lite-pull consumer has not committed. */
  private void addDeadLetterAboveOffset() throws Exception {
    Map<String, String> idsByBody = new HashMap<>();
    try (Producer nativeProducer = openNativeClient().newProducer()) {
      for (String body : List.of("first", "second", "blocked", "last")) {
        Message message = Message.builder(topic).key(createKeyOfFirstQueue()).body(body).build();
        idsByBody.put(body, nativeProducer.send(message).getMessageId());
      }
    }
    sendHeartbeat(LITE_PULL, CLUSTERING);
    assertThat(queryOffset(consumer)).isEqualTo("0");
    awaitAssertion(() -> assertThat(pullLiteBodies(0)).hasSize(4));
    commitOffset(0);
    openNativeClient()
        .newAdminClient()
        .getDeadLetters()
        .addDeadLetter(group, idsByBody.get("blocked"));
  }

  /** Gives the first open queue more messages than a new group reads from their beginning. */
  private void fillLongQueue() throws InterruptedException {
    Message message = Message.builder(topic).key(createKeyOfFirstQueue()).body("old").build();
    try (Producer nativeProducer = openNativeClient().newProducer()) {
      for (int i = 0; i < 101; i++) {
        Stream.generate(() -> nativeProducer.sendAsync(message))
            .limit(1000)
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
    // A start includes the messages of its own millisecond.
    Thread.sleep(5);
  }

  /** Makes a native reset, which another member of the group then confirms. */
  private void confirmResetToLatest() throws Exception {
    var groups = openNativeClient().newAdminClient().getConsumerGroups();
    groups.applyReset(groups.planReset(group, topic, ResetTarget.toLatest()));
    try (RawClient owner = new RawClient(0)) {
      assertSuccess(
          owner.invokeRequest(RequestCode.HEART_BEAT, Map.of(), "{\"clientID\":\"owner\"}"));
      assertThat(queryOffset(owner)).isEqualTo("5");
      assertSuccess(
          invokeOnQueue(owner, RequestCode.UPDATE_CONSUMER_OFFSET, Map.of("commitOffset", 5)));
    }
  }

  /** Sends the one-way commit of a client's timer, and waits until the node has read it. */
  private void reportOffset(long offset) throws Exception {
    RemotingCommand request =
        createQueueRequest(RequestCode.UPDATE_CONSUMER_OFFSET, Map.of("commitOffset", offset));
    request.markOnewayRPC();
    consumer.writeRequest(request);
    queryEndOffset();
  }

  private void startLongPoll(long offset) throws Exception {
    consumer.writeRequest(
        createQueueRequest(
            RequestCode.PULL_MESSAGE,
            Map.of(
                "queueOffset",
                offset,
                "maxMsgNums",
                32,
                "sysFlag",
                2,
                "suspendTimeoutMillis",
                25_000)));
  }

  /** Locks queue 0, and pulls three messages of a key that a split gives to queue 1. */
  private void startOrderlyMember() throws Exception {
    for (String body : List.of("created", "paid", "packed")) {
      sendMessage(body, childKeyProperty);
    }
    sendHeartbeat(PUSH, CLUSTERING);
    assertThat(tryLock("member")).isTrue();
    assertThat(queryOffset(consumer)).isEqualTo("0");
    assertThat(pullBodies(0)).hasSize(3);
  }

  private void lockChild() throws Exception {
    sendMessages(3);
    commitOffset(3);
    splitQueue();
    sendMessage("later", "");
    sendHeartbeat(PUSH, CLUSTERING);
    awaitAssertion(() -> assertThat(tryLock("member")).isTrue());
  }

  private void assertLockRequiresReset() throws Exception {
    setClientOffsets(Map.of(new MessageQueue(topic, "group-0", queueNumber), 1L));
    assertThat(tryLock("member")).as("lock with an outdated buffer").isFalse();
    awaitAssertion(
        () ->
            assertThat(consumer.readServerRequest().getCode())
                .isEqualTo(RequestCode.RESET_CONSUMER_CLIENT_OFFSET));
    setClientOffsets(Map.of());
    awaitAssertion(() -> assertThat(tryLock("member")).isTrue());
  }

  private void setClientOffsets(Map<MessageQueue, Long> offsets) {
    ConsumerRunningInfo info = new ConsumerRunningInfo();
    offsets.forEach(
        (queue, offset) ->
            info.getMqTable()
                .computeIfAbsent(queue, _ -> new ProcessQueueInfo())
                .setCommitOffset(offset));
    consumer.setResponseBody(RequestCode.GET_CONSUMER_RUNNING_INFO, info.encode());
  }

  /** Selects the new child, once the node knows it. */
  private void splitQueue() {
    openNativeClient()
        .newAdminClient()
        .getGrowth()
        .raiseQueueCount(topic, 2 * TestCluster.GROUP_COUNT);
    queueNumber = 1;
    awaitAssertion(() -> assertSuccess(invokeOnQueue(tool, RequestCode.GET_MAX_OFFSET, Map.of())));
  }

  /** Returns a connection to the broker of the topic's queue. */
  private RawClient createOneQueueTopic(AdminClient admin, String name) throws Exception {
    admin.createTopic(name, 1, TopicSettings.NONE);
    return addResource(
        new RawClient(3 * admin.describeCluster().getTopic(name).listGroupIds().getFirst()));
  }

  private String sendHalfMessage(String keyProperty) throws Exception {
    return sendMessage("created", keyProperty + "\2TRAN_MSG\1true\2PGROUP\1" + group)
        .getExtFields()
        .get("transactionId");
  }

  private void endTransaction(String transactionId, int decision) throws Exception {
    assertSuccess(
        tool.invokeRequest(
            RequestCode.END_TRANSACTION,
            Map.of(
                "producerGroup",
                group,
                "transactionId",
                transactionId,
                "commitOrRollback",
                decision),
            ""));
  }

  private void recreateTopic() throws Exception {
    assertSuccess(invokeOnQueue(tool, RequestCode.DELETE_TOPIC_IN_BROKER, Map.of()));
    awaitAssertion(
        () -> {
          assertSuccess(
              invokeOnQueue(
                  tool,
                  RequestCode.UPDATE_AND_CREATE_TOPIC,
                  Map.of("readQueueNums", 1, "writeQueueNums", 1, "perm", 6)));
          sendMessages(5);
        });
    String endOffset =
        invokeOnQueue(tool, RequestCode.GET_MAX_OFFSET, Map.of()).getExtFields().get("offset");
    secondBase = Long.parseLong(endOffset) / BASE_STEP * BASE_STEP;
    assertThat(secondBase).isPositive();
  }

  private void lockInEarlierProcess() throws Exception {
    RemotingCommand lock =
        RawClient.createRequest(RequestCode.LOCK_BATCH_MQ, Map.of(), createLockBody("member"));
    lock.setOpaque(lock.getOpaque() + (1 << 29));
    assertSuccess(tool.invokeRequest(lock));
  }

  private void reconnectConsumer() throws Exception {
    consumer.close();
    consumer = addResource(new RawClient(0));
  }

  private void queryEndOffset() throws Exception {
    assertSuccess(invokeOnQueue(consumer, RequestCode.GET_MAX_OFFSET, Map.of()));
  }

  /** The first queue of each layout has the lowest hashes. */
  private static String createKeyOfFirstQueue() {
    return createKey(0);
  }

  /** Returns a key of queue 0 that {@link #splitQueue} gives to queue 1. */
  private static String createChildKey() {
    return createKey(6);
  }

  private static String createKey(int sixteenth) {
    return Stream.generate(() -> createName("key"))
        .filter(
            name ->
                KeyHash.getRoutingHash(KeyHash.hashKey(name.getBytes(UTF_8)))
                        / (KeyHash.ROUTING_HASH_COUNT / 16)
                    == sixteenth)
        .findFirst()
        .orElseThrow();
  }

  /** Repeats a send that a busy node has refused, and therefore not stored. */
  private void sendMessages(int count) throws Exception {
    while (true) {
      try {
        producer.send(
            createBodies(count).stream().map(this::createMessage).toList(),
            new MessageQueue(topic, "group-0", 0),
            TIMEOUT.toMillis());
        return;
      } catch (MQBrokerException e) {
        assertThat(e.getErrorMessage()).startsWith(SendOutcome.EARLIER_ATTEMPT_WARNING);
      }
    }
  }

  private RemotingCommand sendMessage(String body, String properties) throws Exception {
    return assertSuccess(
        tool.invokeRequest(
            RequestCode.SEND_MESSAGE_V2,
            Map.of("a", group, "b", topic, "e", queueNumber, "i", properties),
            body));
  }

  private void sendHeartbeat(String consumeType, String messageModel) throws Exception {
    sendHeartbeat(consumeType, messageModel, "*");
  }

  private void sendHeartbeat(String consumeType, String messageModel, String expression)
      throws Exception {
    sendHeartbeat(
        consumeType, messageModel, List.of(Map.of("topic", topic, "subString", expression)));
  }

  private void sendHeartbeat(
      String consumeType, String messageModel, List<Map<String, ?>> subscriptions)
      throws Exception {
    Map<String, ?> member =
        Map.of(
            "groupName",
            group,
            "consumeType",
            consumeType,
            "messageModel",
            messageModel,
            "consumeFromWhere",
            "CONSUME_FROM_LAST_OFFSET",
            "subscriptionDataSet",
            subscriptions);
    assertSuccess(
        consumer.invokeRequest(
            RequestCode.HEART_BEAT,
            Map.of(),
            RemotingSerializable.toJson(
                Map.of("clientID", "member", "consumerDataSet", List.of(member)), false)));
  }

  private String createLockBody(String clientId) {
    return RemotingSerializable.toJson(
        Map.of(
            "consumerGroup",
            group,
            "clientId",
            clientId,
            "mqSet",
            List.of(Map.of("topic", topic, "queueId", queueNumber))),
        false);
  }

  private boolean tryLock(String clientId) throws Exception {
    return tryLock(consumer, clientId);
  }

  private boolean tryLock(RawClient client, String clientId) throws Exception {
    return requestLocks(client, createLockBody(clientId)).contains(topic);
  }

  private static String requestLocks(RawClient client, String lockBody) throws Exception {
    return new String(assertSuccess(client.requestLocks(lockBody)).getBody(), UTF_8);
  }

  private void resetToEarliest() throws Exception {
    assertSuccess(requestReset());
  }

  private RemotingCommand requestReset() throws Exception {
    return invokeOnQueue(
        tool, RequestCode.INVOKE_BROKER_TO_RESET_OFFSET, Map.of("group", group, "timestamp", 1));
  }

  /** Resets all queues of the client's broker group. A {@code timeMs} of -1 selects their ends. */
  private RemotingCommand requestTopicReset(RawClient client, String topicName, long timeMs)
      throws Exception {
    return client.invokeRequest(
        RequestCode.INVOKE_BROKER_TO_RESET_OFFSET,
        Map.of("group", group, "topic", topicName, "timestamp", timeMs),
        "");
  }

  private RemotingCommand deleteGroup() throws Exception {
    return tool.invokeRequest(RequestCode.DELETE_SUBSCRIPTIONGROUP, Map.of("groupName", group), "");
  }

  private String listSubscribedTopics() throws Exception {
    return new String(
        tool.invokeRequest(RequestCode.QUERY_TOPICS_BY_CONSUMER, Map.of("group", group), "")
            .getBody(),
        UTF_8);
  }

  private String queryOffset(RawClient client) throws Exception {
    return invokeOnQueue(client, RequestCode.QUERY_CONSUMER_OFFSET, Map.of())
        .getExtFields()
        .get("offset");
  }

  private void commitOffset(long offset) throws Exception {
    assertSuccess(
        invokeOnQueue(
            consumer, RequestCode.UPDATE_CONSUMER_OFFSET, Map.of("commitOffset", offset)));
  }

  private RemotingCommand pullQueue(long offset) throws Exception {
    return invokeOnQueue(
        consumer, RequestCode.PULL_MESSAGE, Map.of("queueOffset", offset, "maxMsgNums", 32));
  }

  private List<String> pullBodies(long offset) throws Exception {
    return decodeBodies(pullQueue(offset));
  }

  /** A response can end where a queue's inherited messages do. */
  private List<String> pullAllBodies(long offset) throws Exception {
    List<String> bodies = new ArrayList<>();
    for (RemotingCommand response = pullQueue(offset);
        response.getCode() == ResponseCode.SUCCESS;
        response = pullQueue(Long.parseLong(response.getExtFields().get("nextBeginOffset")))) {
      bodies.addAll(decodeBodies(response));
    }
    return bodies;
  }

  private List<String> pullLiteBodies(long offset) throws Exception {
    return pullLiteBodies(offset, "*");
  }

  private List<String> pullLiteBodies(long offset, String expression) throws Exception {
    return decodeBodies(
        invokeOnQueue(
            consumer,
            RequestCode.PULL_MESSAGE,
            Map.of(
                "queueOffset",
                offset,
                "maxMsgNums",
                32,
                "subscription",
                expression,
                "sysFlag",
                PullSysFlag.buildSysFlag(false, false, true, false, true))));
  }

  private static List<String> decodeBodies(RemotingCommand response) {
    byte[] body = response.getBody();
    return body == null ? List.of() : getBodies(MessageDecoder.decodes(ByteBuffer.wrap(body)));
  }

  private void assertMovedToStart(long offset) throws Exception {
    RemotingCommand response = pullQueue(offset);
    assertThat(response.getCode()).isEqualTo(ResponseCode.PULL_OFFSET_MOVED);
    assertThat(response.getExtFields()).containsEntry("nextBeginOffset", "0");
  }

  private RemotingCommand invokeOnQueue(RawClient client, int code, Map<String, ?> extraFields)
      throws Exception {
    return client.invokeRequest(createQueueRequest(code, extraFields));
  }

  private RemotingCommand createQueueRequest(int code, Map<String, ?> extraFields) {
    Map<String, Object> fields = new HashMap<>(extraFields);
    fields.putAll(Map.of("consumerGroup", group, "topic", topic, "queueId", queueNumber));
    return RawClient.createRequest(code, fields, "");
  }

  private static RemotingCommand assertSuccess(RemotingCommand response) {
    assertThat(response.getCode()).as(response.getRemark()).isEqualTo(ResponseCode.SUCCESS);
    return response;
  }
}
