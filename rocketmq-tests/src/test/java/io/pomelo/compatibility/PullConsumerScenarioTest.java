package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ResetTarget;
import io.pomelo.protocol.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.apache.rocketmq.client.consumer.DefaultLitePullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.PullResult;
import org.apache.rocketmq.client.consumer.PullStatus;
import org.apache.rocketmq.client.consumer.store.OffsetStore;
import org.apache.rocketmq.client.consumer.store.ReadOffsetType;
import org.apache.rocketmq.client.consumer.store.RemoteBrokerOffsetStore;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;

@SuppressWarnings("deprecation")
class PullConsumerScenarioTest extends Scenario {
  @Test
  void pullReportsEachStatus() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    MessageQueue queue =
        producer.send(createBodies(5).stream().map(this::createMessage).toList()).getMessageQueue();
    DefaultMQPullConsumer consumer = startPullConsumer(group);
    awaitAssertion(() -> assertThat(consumer.maxOffset(queue)).isEqualTo(5));

    PullResult found = consumer.pull(queue, "*", 1, 2);
    assertThat(getBodies(found.getMsgFoundList())).containsExactly("body-1", "body-2");
    assertThat(
            List.of(
                found.getMinOffset(),
                found.getNextBeginOffset(),
                found.getMaxOffset(),
                consumer.minOffset(queue)))
        .containsExactly(0L, 3L, 5L, 0L);
    assertStatus(consumer.pull(queue, "absent", 0, 32), PullStatus.NO_MATCHED_MSG);
    assertStatus(consumer.pull(queue, "*", 5, 32), PullStatus.NO_NEW_MSG);
    assertStatus(consumer.pull(queue, "*", 9, 32), PullStatus.OFFSET_ILLEGAL);
  }

  /** A replay would end at the consumer's next report, before its keys' later messages. */
  @Test
  void reconnectedConsumerFollowsAResetBeforeItsFirstReport() throws Exception {
    checkResetAfterReconnection(/* usesOffsetStore= */ true);
  }

  @Test
  @ExpectedFailure(
      bug = "remoting-pull-consumer-without-store-replays",
      message = "after the reset")
  void reconnectedConsumerWithItsOwnOffsetsFollowsAResetBeforeItsFirstCommit() throws Exception {
    checkResetAfterReconnection(/* usesOffsetStore= */ false);
  }

  private void checkResetAfterReconnection(boolean usesOffsetStore) throws Exception {
    ConsumerGroupAdmin groups = openNativeClient().newAdminClient().getConsumerGroups();
    DefaultMQProducer producer = createTopic(1);
    MessageQueue queue =
        producer.send(createBodies(5).stream().map(this::createMessage).toList()).getMessageQueue();
    DefaultMQPullConsumer consumer = startPullConsumer(group);
    awaitAssertion(() -> assertThat(consumer.fetchConsumeOffset(queue, true)).isZero());
    long nextOffset = consumer.pull(queue, "*", 0, 1).getNextBeginOffset();
    // The first pull subscribes the client, whose next rebalance removes the queue's stored offset.
    awaitAssertion(() -> assertThat(consumer.fetchMessageQueuesInBalance(topic)).contains(queue));
    consumer.updateConsumeOffset(queue, nextOffset);
    consumer.getOffsetStore().updateConsumeOffsetToBroker(queue, 1, false);
    if (!usesOffsetStore) {
      consumer.getOffsetStore().removeOffset(queue);
    }
    groups.applyReset(groups.planReset(group, topic, ResetTarget.toLatest()));
    abandonConnections(consumer);

    assertThat(getBodies(startPullConsumer(group).pull(queue, "*", 1, 1).getMsgFoundList()))
        .as("messages of a tool without an offset")
        .containsExactly("body-1");
    PullResult result = consumer.pull(queue, "*", 1, 1);

    assertThat(result.getPullStatus())
        .as("status after the reset")
        .isEqualTo(PullStatus.OFFSET_ILLEGAL);
    assertThat(result.getNextBeginOffset()).isEqualTo(5);
  }

  @Test
  void offsetIsFoundByTime() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    MessageQueue queue = producer.send(createMessage("first")).getMessageQueue();
    long firstMs = readTopic(topic, 1).getFirst().getStoreTimestamp();
    producer.send(createMessage("second"), queue);
    long secondMs = readTopic(topic, 2).getLast().getStoreTimestamp();

    assertThat(producer.searchOffset(queue, firstMs)).isZero();
    assertThat(producer.searchOffset(queue, firstMs + 1)).isEqualTo(1);
    assertThat(producer.searchOffset(queue, secondMs + 1)).isEqualTo(2);
    assertThat(producer.earliestMsgStoreTime(queue)).isEqualTo(firstMs);
  }

  @Test
  void litePullConsumerPollsCommitsAndSeeks() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    List<String> bodies = createBodies(6);
    MessageQueue queue =
        producer.send(bodies.stream().map(this::createMessage).toList()).getMessageQueue();
    DefaultLitePullConsumer consumer = new DefaultLitePullConsumer(group);
    configureClient(consumer);
    consumer.setAutoCommit(false);
    consumer.setPullBatchSize(1);
    consumer.subscribe(topic, "*");
    consumer.start();
    addResource(consumer::shutdown);
    DefaultMQPullConsumer observer = startPullConsumer(createName("observers"));
    OffsetStore storedOffsets =
        new RemoteBrokerOffsetStore(
            observer.getDefaultMQPullConsumerImpl().getRebalanceImpl().getmQClientFactory(), group);

    assertThat(pollAndCommit(consumer, queue, 6)).isEqualTo(bodies);
    awaitAssertion(
        () ->
            assertThat(storedOffsets.readOffset(queue, ReadOffsetType.READ_FROM_STORE))
                .isEqualTo(6));
    consumer.seek(queue, 2);
    assertThat(pollAndCommit(consumer, queue, 2)).isEqualTo(bodies.subList(2, 4));
    awaitAssertion(
        () ->
            assertThat(storedOffsets.readOffset(queue, ReadOffsetType.READ_FROM_STORE))
                .isEqualTo(4));
  }

  @Test
  void litePullConsumerCommitsAFinishedReplay() throws Exception {
    PomeloClient client = openNativeClient();
    MessageQueue queue =
        createTopic(1)
            .send(createBodies(6).stream().map(this::createMessage).toList())
            .getMessageQueue();
    DefaultLitePullConsumer consumer = new DefaultLitePullConsumer(group);
    configureClient(consumer);
    consumer.setAutoCommitIntervalMillis(1000);
    consumer.setPersistConsumerOffsetInterval(1000);
    consumer.subscribe(topic, "*");
    consumer.start();
    addResource(consumer::shutdown);
    DefaultMQPullConsumer observer = startPullConsumer(createName("observers"));
    OffsetStore storedOffsets =
        new RemoteBrokerOffsetStore(
            observer.getDefaultMQPullConsumerImpl().getRebalanceImpl().getmQClientFactory(), group);
    List<MessageExt> received = new ArrayList<>();
    ThrowingRunnable checkCommit =
        () -> {
          received.addAll(consumer.poll(100));
          assertThat(getBodies(received)).containsAll(createBodies(6));
          assertThat(storedOffsets.readOffset(queue, ReadOffsetType.READ_FROM_STORE)).isEqualTo(6);
        };
    awaitAssertion(checkCommit);
    received.clear();

    var groups = client.newAdminClient().getConsumerGroups();
    groups.applyReset(groups.planReset(group, topic, ResetTarget.toEarliest()));

    awaitAssertion(checkCommit);
  }

  private static List<String> pollAndCommit(
      DefaultLitePullConsumer consumer, MessageQueue queue, int count) {
    List<MessageExt> received = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      received.addAll(consumer.poll(TIMEOUT.toMillis()));
    }
    consumer.commitSync();
    consumer.getOffsetStore().persist(queue);
    return getBodies(received);
  }

  private static void assertStatus(PullResult result, PullStatus expected) {
    assertThat(result.getPullStatus()).isEqualTo(expected);
    assertThat(result.getNextBeginOffset()).isEqualTo(5);
  }
}
