package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.rocketmq.client.consumer.DefaultMQPullConsumer;
import org.apache.rocketmq.client.impl.MQAdminImpl;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.junit.jupiter.api.Test;

@SuppressWarnings("deprecation")
class KeySearchTest extends Scenario {
  private Producer producer;

  /** A limit of one result stands for the scan's time limit: both leave the rest unread. */
  @Test
  void scanReadsItsTimeRangeBeforeTheNewerMessages() throws Exception {
    PomeloClient client = openNativeClient();
    client.newAdminClient().createTopic(topic, 1, TopicSettings.NONE);
    producer = addResource(client.newProducer());
    long fromMs = System.currentTimeMillis();
    producer.send(createBuilder("plain").property("KEYS", "order-1").build());
    long toMs = System.currentTimeMillis();
    Thread.sleep(5);
    sendOtherMessages();
    producer.send(
        createBuilder("overdue")
            .property("KEYS", "order-1")
            .deliverAt(Instant.ofEpochMilli(fromMs))
            .build());
    readTopic(topic, 1002);
    sendOtherMessages();
    DefaultMQPullConsumer tool = startPullConsumer(group);

    assertThat(getBodies(tool.queryMessage(topic, "order-1", 1, fromMs, toMs).getMessageList()))
        .containsExactly("plain");
    assertThat(getBodies(tool.queryMessage(topic, "order-1", 9, fromMs, toMs).getMessageList()))
        .containsExactly("plain", "overdue");
  }

  /** A node learns of a split up to a second after its replica. */
  @Test
  void searchFindsTheMessagesOfQueuesThatWereJustSplit() throws Exception {
    PomeloClient client = openNativeClient();
    client.newAdminClient().createTopic(topic, 2, TopicSettings.NONE);
    producer = addResource(client.newProducer());
    List<String> bodies = createBodies(32);
    for (String body : bodies) {
      producer.send(createBuilder(body).key(body).property("KEYS", "order-1").build());
    }
    DefaultMQPullConsumer tool = startPullConsumer(group);
    awaitAssertion(
        () ->
            assertThat(tool.queryMessage(topic, "order-1", 64, 0, Long.MAX_VALUE).getMessageList())
                .hasSize(32));

    for (int queueCount = 4; queueCount <= 32; queueCount *= 2) {
      client.newAdminClient().getGrowth().raiseQueueCount(topic, queueCount);

      assertThat(
              getBodies(
                  tool.queryMessage(topic, "order-1", 64, 0, Long.MAX_VALUE).getMessageList()))
          .containsExactlyInAnyOrderElementsOf(bodies);
    }
  }

  @Test
  void indexFindsEachKindOfKeyAfterItHasReachedTheDisk() throws Exception {
    PomeloClient client = openNativeClient();
    int topicId = client.newAdminClient().createTopic(topic, 1, TopicSettings.NONE).topicId();
    producer = addResource(client.newProducer());
    DefaultMQProducer stockProducer = startProducer(new DefaultMQProducer(createName("producer")));
    var message = createMessage("stock", SHARDING_KEY, "customer-1");
    message.setKeys(List.of("order-1", "user-1"));
    String uniqueKey = stockProducer.send(message).getMsgId();
    String nativeId = producer.send(createBuilder("native").build()).getMessageId();
    sendOtherMessages();
    sendOtherMessages();
    awaitAssertion(() -> assertThat(countIndexFiles(topicId)).isEqualTo(3));

    for (String key : List.of("order-1", "user-1", "customer-1")) {
      assertThat(
              getBodies(
                  stockProducer.queryMessage(topic, key, 64, 0, Long.MAX_VALUE).getMessageList()))
          .containsExactly("stock");
    }
    MQAdminImpl admin =
        stockProducer.getDefaultMQProducerImpl().getMqClientFactory().getMQAdminImpl();
    assertThat(getBody(admin.queryMessageByUniqKey(topic, uniqueKey))).isEqualTo("stock");
    assertThat(getBody(admin.queryMessageByUniqKey(topic, nativeId))).isEqualTo("native");
  }

  private static long countIndexFiles(int topicId) throws IOException {
    long count = 0;
    for (int nodeId = 0; nodeId < 3 * TestCluster.GROUP_COUNT; nodeId++) {
      try (Stream<Path> files = Files.walk(TestCluster.getCluster().getDataDirectory(nodeId))) {
        count +=
            files.filter(file -> file.toString().matches(".*/keys/0-" + topicId + "-.*")).count();
      } catch (UncheckedIOException _) {
        // The node has deleted a file during the walk.
        return 0;
      }
    }
    return count;
  }

  private void sendOtherMessages() {
    Stream.generate(() -> producer.sendAsync(createBuilder("other").build()))
        .limit(1000)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private Message.Builder createBuilder(String body) {
    return Message.builder(topic).key("key").body(body);
  }
}
