package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.consumer.PullResult;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A pull consumer's pull arrives before a split, and is answered after it. */
@Timeout(300)
@SuppressWarnings("deprecation")
class SplitPullTest extends Scenario {
  private static final int KEY_COUNT = 16;

  private final List<String> sentBodies = new ArrayList<>();
  private final Set<String> receivedBodies = new HashSet<>();
  private final Map<MessageQueue, Long> offsets = new HashMap<>();

  @Test
  void commitOfAResponseWithOneChildsKeysSkipsNothingInTheOther() throws Exception {
    PomeloClient client = openNativeClient();
    AdminClient admin = client.newAdminClient();
    Producer producer = addResource(client.newProducer());
    admin.createTopic(topic, 1);
    DefaultMQPullConsumer consumer = new DefaultMQPullConsumer(group);
    configureClient(consumer);
    consumer.setRegisterTopics(new HashSet<>(List.of(topic)));
    consumer.start();
    addResource(consumer::shutdown);

    // A pull without a wait overlaps only some of the splits.
    for (int queueCount = 2; queueCount <= 16; queueCount++) {
      int newQueueCount = queueCount;
      awaitQueues(consumer, queueCount - 1);
      for (int index = 0; index < 40 * KEY_COUNT; index++) {
        sentBodies.add("body-" + sentBodies.size());
        var _ =
            producer.sendAsync(
                Message.builder(topic).key("key-" + index).body(sentBodies.getLast()).build());
      }
      producer.flush();
      CompletableFuture<?> split =
          CompletableFuture.runAsync(() -> admin.getGrowth().raiseQueueCount(topic, newQueueCount));
      while (!split.isDone()) {
        pullQueues(consumer, 1);
      }
      split.join();
      awaitQueues(consumer, queueCount);
      while (pullQueues(consumer, 32)) {}
      assertThat(sentBodies.stream().filter(body -> !receivedBodies.contains(body)))
          .as("messages that were skipped at split %d", queueCount)
          .isEmpty();
    }
  }

  private void awaitQueues(DefaultMQPullConsumer consumer, int queueCount) {
    awaitAssertion(
        () -> {
          consumer
              .getDefaultMQPullConsumerImpl()
              .getRebalanceImpl()
              .getmQClientFactory()
              .rebalanceImmediately();
          assertThat(consumer.fetchMessageQueuesInBalance(topic)).hasSize(queueCount);
        });
  }

  /** Returns whether an offset has advanced. */
  private boolean pullQueues(DefaultMQPullConsumer consumer, int maxCount) throws Exception {
    boolean hasAdvanced = false;
    for (MessageQueue queue : consumer.fetchMessageQueuesInBalance(topic)) {
      long offset =
          offsets.containsKey(queue)
              ? offsets.get(queue)
              : Math.max(0, consumer.fetchConsumeOffset(queue, /* fromStore= */ true));
      PullResult result = consumer.pull(queue, "*", offset, maxCount);
      receivedBodies.addAll(
          getBodies(Objects.requireNonNullElse(result.getMsgFoundList(), List.<MessageExt>of())));
      offsets.put(queue, result.getNextBeginOffset());
      if (result.getNextBeginOffset() != offset) {
        hasAdvanced = true;
        consumer.updateConsumeOffset(queue, result.getNextBeginOffset());
        consumer
            .getOffsetStore()
            .updateConsumeOffsetToBroker(queue, result.getNextBeginOffset(), false);
      }
    }
    return hasAdvanced;
  }
}
