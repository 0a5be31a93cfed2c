package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Delivery;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client's outdated or missing offset does not decide where a split's child is read. */
class ChildStartScenarioTest {
  private static final int MESSAGE_COUNT = 24;
  private static final int PARENT = 0;
  private static final int CHILD = 1;
  private static final long NO_OFFSET = -1;

  private final RemotingTopic topic = new RemotingTopic(1, 1);
  private ScriptedRemotingClient client;
  private Subscriber subscriber;

  @Test
  void outdatedCommitInTheParentKeepsAResetOfTheTopic() {
    checkResetOfChild(Set.of(PARENT, CHILD));
  }

  @Test
  void commitInTheParentKeepsAResetOfTheChild() {
    checkResetOfChild(Set.of(CHILD));
  }

  @Test
  void commitOfMessagesThatWerePulledAfterAResetCountsInTheChild() {
    startConsumer(ConsumerKind.PUSH, "CLUSTERING");
    client.commitOffset(subscriber, PARENT, 8);
    resetToEarliest(Set.of(PARENT));
    client.pullMessages(subscriber, PARENT, queryOffset(PARENT), MESSAGE_COUNT);
    topic.raiseQueueCount(2);

    client.commitOffset(subscriber, PARENT, 16);

    assertThat(queryOffset(CHILD)).isEqualTo(16);
  }

  @Test
  void pullConsumerGetsNoOffsetInAnAnnouncedQueue() {
    CompletableFuture<?> split = failQueryOfAnnouncedChild(RemotingHeader.VERSION_5_5_1);

    assertPullAtZeroIsRefused();
    Subscriber tool = RemotingTopic.createSubscriber("tool", ConsumerKind.PULL);
    assertThat(pullWithExpression(tool, CHILD, 0).code()).isEqualTo(ResponseCode.PULL_NOT_FOUND);

    topic.scenario.awaitResult(split);
    assertThat(queryOffset(CHILD)).isEqualTo(MESSAGE_COUNT);
    assertThat(ScriptedRemotingClient.listDeliveries(pullWithExpression(subscriber, CHILD, 0)))
        .as("a replay after a successful query")
        .isNotEmpty();
  }

  @Test
  void splitBetweenAFailedQueryAndAPullOnANewConnectionReplaysNothing() {
    topic.scenario.awaitResult(failQueryOfAnnouncedChild(RemotingHeader.VERSION_4_9_5));
    client = topic.connectToLeader();

    assertPullAtZeroIsRefused();
  }

  @Test
  void runningBroadcastLitePullConsumerFromTheFirstOffsetRepeatsNothing() {
    startConsumer(ConsumerKind.LITE_PULL, "BROADCASTING");
    client.pullMessages(subscriber, PARENT, 0, MESSAGE_COUNT);
    topic.raiseQueueCount(2);

    assertThat(startChildAtZero(MESSAGE_COUNT)).as("child's start").isEqualTo(MESSAGE_COUNT);
  }

  @Test
  void restartedBroadcastLitePullConsumerStartsTheChildAtItsOffsetInTheParent() {
    restartAfterSplit(NO_OFFSET);

    assertThat(startChildAtZero(16)).as("child's start").isEqualTo(16);
  }

  @Test
  @ExpectedFailure(bug = "remoting-broadcast-lite-pull-replays-child", message = "child's start")
  void restartedBroadcastLitePullConsumerThatReportsNoOffsetsRepeatsNothing() {
    startConsumer(ConsumerKind.LITE_PULL, "BROADCASTING");
    topic.raiseQueueCount(2);

    assertThat(startChildAtZero(MESSAGE_COUNT)).as("child's start").isEqualTo(MESSAGE_COUNT);
  }

  @Test
  void broadcastLitePullConsumerKeepsAStoredOffsetOfZero() {
    restartAfterSplit(0);

    assertThat(startChildAtZero(MESSAGE_COUNT)).isLessThan(MESSAGE_COUNT / 2);
  }

  @Test
  void broadcastLitePullConsumerKeepsASeekToZero() {
    startConsumer(ConsumerKind.LITE_PULL, "BROADCASTING");
    client.pullMessages(subscriber, PARENT, 0, MESSAGE_COUNT);
    topic.raiseQueueCount(2);
    client.queryOffset(RequestCode.GET_MIN_OFFSET, subscriber, CHILD);

    assertThat(startChildAtZero(MESSAGE_COUNT)).isLessThan(MESSAGE_COUNT / 2);
  }

  private void startConsumer(ConsumerKind kind, String messageModel) {
    topic.sendMessages(MESSAGE_COUNT);
    subscriber = RemotingTopic.createSubscriber("stock", kind);
    client = topic.connectToLeader();
    client.sendHeartbeat("client", messageModel, List.of(subscriber));
  }

  private long queryOffset(int queueNumber) {
    return client.queryOffset(RequestCode.QUERY_CONSUMER_OFFSET, subscriber, queueNumber);
  }

  private void resetToEarliest(Set<Integer> queueIndexes) {
    ConsumerGroupAdmin groups = topic.admin.getConsumerGroups();
    ResetPlan plan =
        topic.scenario.awaitResult(
            groups.planResetAsync(
                subscriber.group(), RemotingTopic.NAME, ResetTarget.toEarliest()));
    topic.scenario.awaitResult(groups.applyResetAsync(plan.selectQueues(queueIndexes)));
  }

  private void checkResetOfChild(Set<Integer> resetIndexes) {
    startConsumer(ConsumerKind.PUSH, "CLUSTERING");
    client.commitOffset(subscriber, PARENT, 0);
    client.pullMessages(subscriber, PARENT, queryOffset(PARENT), MESSAGE_COUNT);
    topic.raiseQueueCount(2);
    client.commitOffset(subscriber, PARENT, 8);
    assertThat(queryOffset(CHILD)).isEqualTo(8);
    resetToEarliest(resetIndexes);
    // This query confirms the child's reset.
    assertThat(queryOffset(CHILD)).isZero();

    client.commitOffset(subscriber, PARENT, 16);

    assertThat(queryOffset(CHILD)).as("offset of the child after its reset").isZero();
  }

  /** Returns the pending split. */
  private CompletableFuture<?> failQueryOfAnnouncedChild(int clientVersion) {
    topic.scenario.changeSetting(ClusterSetting.SPLIT_DELAY, "5s");
    startConsumer(ConsumerKind.PULL, "CLUSTERING");
    client.channel.setClientVersion(clientVersion);
    pullWithExpression(subscriber, PARENT, 0);
    client.commitOffset(subscriber, PARENT, MESSAGE_COUNT);
    topic.scenario.runForMs(3000);
    CompletableFuture<?> split =
        topic.admin.getGrowth().raiseQueueCountAsync(RemotingTopic.NAME, 2);
    topic.scenario.runForMs(2000);
    Response response =
        client.sendRequest(
            RequestCode.QUERY_CONSUMER_OFFSET,
            ScriptedRemotingClient.createFields(subscriber, CHILD));
    assertThat(response.code()).as("code of the query").isNotEqualTo(ResponseCode.SUCCESS);
    assertThat(split).isNotDone();
    return split;
  }

  private void assertPullAtZeroIsRefused() {
    assertThat(pullWithExpression(subscriber, CHILD, 0).code())
        .as("code of a pull without an offset")
        .isEqualTo(ResponseCode.SERVICE_NOT_AVAILABLE);
  }

  /** Sends the request of a {@code DefaultMQPullConsumer}. */
  private Response pullWithExpression(Subscriber puller, int queueNumber, long offset) {
    Map<String, String> fields = ScriptedRemotingClient.createFields(puller, queueNumber);
    fields.put("queueOffset", Long.toString(offset));
    fields.put("maxMsgNums", Integer.toString(MESSAGE_COUNT));
    fields.put("sysFlag", "4");
    fields.put("subscription", "*");
    return client.sendRequest(RequestCode.PULL_MESSAGE, fields);
  }

  private void restartAfterSplit(long storedChildOffset) {
    startConsumer(ConsumerKind.LITE_PULL, "BROADCASTING");
    topic.raiseQueueCount(2);
    client.channel.setResponseBody(
        "{\"mqTable\":{{\"brokerName\":\"group-0\",\"queueId\":%d,\"topic\":\"%s\"}:{\"commitOffset\":%d}}}"
            .formatted(CHILD, RemotingTopic.NAME, storedChildOffset));
  }

  /** Returns the offset of the child's first delivery, or else where the client continues. */
  private long startChildAtZero(long parentOffset) {
    client.pullMessages(subscriber, PARENT, parentOffset, 1);
    Response response = client.pullMessages(subscriber, CHILD, 0, 1);
    return ScriptedRemotingClient.listDeliveries(response).stream()
        .mapToLong(Delivery::offset)
        .findFirst()
        .orElseGet(() -> response.getLong("nextBeginOffset"));
  }
}
