package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.SubscriptionTotals;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.consumer.DefaultLitePullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageExt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A Remoting consumer of a paused subscription gets no message, and skips none. */
@Timeout(300)
@SuppressWarnings("deprecation")
class PauseTest extends Scenario {
  /** A node sends no message later than this after the pause. */
  private static final Duration PAUSE_DELAY = Duration.ofSeconds(1);

  enum ConsumerKind {
    CONCURRENT,
    ORDERLY,
    LITE_PULL
  }

  private Runnable poll = () -> {};

  @ParameterizedTest
  @EnumSource
  void waitingAndLaterPullsGetTheirMessagesAfterTheResumption(ConsumerKind kind) throws Exception {
    ConsumerGroupAdmin groups = openNativeClient().newAdminClient().getConsumerGroups();
    DefaultMQProducer producer = createTopic(2);
    producer.send(createMessage("handled"));
    List<MessageExt> received = startConsumer(kind);
    awaitAssertion(() -> assertThat(pollBodies(received)).containsExactly("handled"));
    awaitAssertion(
        () ->
            assertThat(groups.listSubscriptions(group))
                .anyMatch(totals -> totals.topic().equals(topic) && totals.lag() == 0));

    groups.setPaused(group, null, true);
    await().pollDelay(PAUSE_DELAY).until(() -> true);
    List<String> bodies = createBodies(8);
    for (String body : bodies) {
      producer.send(createMessage(body));
    }

    assertThat(readTopic(topic, 1 + bodies.size())).as("another group").hasSize(9);
    await()
        .during(PAUSE_DELAY.multipliedBy(3))
        .untilAsserted(() -> assertThat(pollBodies(received)).containsExactly("handled"));
    assertThat(groups.listSubscriptions(group)).allMatch(SubscriptionTotals::paused);
    received.clear();
    groups.setPaused(group, null, false);
    awaitAssertion(
        () -> assertThat(pollBodies(received)).containsExactlyInAnyOrderElementsOf(bodies));
  }

  /** The group has no retry topic until the call fails. */
  @Test
  void callThatFailsDuringThePauseIsRetriedAfterTheResumption() throws Exception {
    ConsumerGroupAdmin groups = openNativeClient().newAdminClient().getConsumerGroups();
    DefaultMQProducer producer = createTopic(1);
    producer.send(createMessage("failing"));
    List<MessageExt> received = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> pause = new CompletableFuture<>();
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.registerMessageListener(
        (MessageListenerConcurrently)
            (messages, context) -> {
              received.addAll(messages);
              pause.join();
              context.setDelayLevelWhenNextConsume(1);
              return received.size() == 1
                  ? ConsumeConcurrentlyStatus.RECONSUME_LATER
                  : ConsumeConcurrentlyStatus.CONSUME_SUCCESS;
            });
    consumer.start();
    awaitAssertion(() -> assertThat(received).hasSize(1));

    groups.setPaused(group, null, true);
    pause.complete(null);

    readTopic("%RETRY%" + group, 1);
    await()
        .during(PAUSE_DELAY.multipliedBy(6))
        .failFast(() -> assertThat(received).as("calls until the resumption").hasSize(1))
        .until(() -> true);
    groups.setPaused(group, null, false);
    awaitAssertion(() -> assertThat(getBodies(received)).containsExactly("failing", "failing"));
  }

  private List<MessageExt> startConsumer(ConsumerKind kind) throws Exception {
    return switch (kind) {
      case CONCURRENT -> consumeConcurrently(createPushConsumer(group));
      case ORDERLY -> consumeOrderly();
      case LITE_PULL -> {
        DefaultLitePullConsumer consumer = new DefaultLitePullConsumer(group);
        configureClient(consumer);
        consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
        consumer.subscribe(topic, "*");
        consumer.start();
        addResource(consumer::shutdown);
        List<MessageExt> received = new CopyOnWriteArrayList<>();
        poll =
            () -> {
              received.addAll(consumer.poll(100));
              consumer.commitSync();
            };
        yield received;
      }
    };
  }

  private List<String> pollBodies(List<MessageExt> received) {
    poll.run();
    return getBodies(received);
  }
}
