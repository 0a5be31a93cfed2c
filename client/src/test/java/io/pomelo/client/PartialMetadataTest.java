package io.pomelo.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicSelection;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PartialMetadataTest {
  private static final int TOPIC_COUNT = TopicSelection.MAX_NAME_COUNT + 10;

  private final FakeCluster cluster = new FakeCluster();
  private final Producer producer = cluster.client.newProducer();

  @BeforeEach
  void createTopics() {
    IntStream.range(0, TOPIC_COUNT).forEach(number -> cluster.createTopic("topic-" + number, 0));
    cluster.brokerMetadata = cluster.controllerMetadata;
  }

  @Test
  void producerDownloadsOnlyItsTopics() {
    cluster.awaitResult(sendTo("topic-1"));
    cluster.awaitResult(sendTo("topic-2"));
    cluster.createTopic("unused", 0);
    cluster.brokerMetadata = cluster.controllerMetadata;
    cluster.runtime.advanceMs(25_000);

    assertThat(cluster.awaitCompletion(sendTo("topic-1"))).isZero();
    cluster.awaitRefusal(sendTo("missing"), ErrorCode.TOPIC_NOT_FOUND);
    assertThat(cluster.groups.get(0).listBodies()).containsExactly("topic-1", "topic-2", "topic-1");
    assertThat(cluster.sentMetadataBytes).isLessThan(4000);
  }

  @Test
  void eachFurtherTopicCostsTheSameBytes() {
    sendToEach(0, 100);
    long firstHalfBytes = cluster.sentMetadataBytes;

    sendToEach(100, 200);

    assertThat(cluster.sentMetadataBytes - firstHalfBytes).isLessThan(firstHalfBytes * 11 / 10);
    assertThat(cluster.listRequests(FrameType.GET_METADATA)).hasSizeLessThan(210);
  }

  @Test
  void furtherTopicOfANewerVersionUpdatesTheUsedOnesWithoutTheController() {
    sendToEach(0, 5);
    cluster.controllerMetadata = cluster.controllerMetadata.deleteTopic("topic-1");
    cluster.brokerMetadata = cluster.controllerMetadata;

    sendToEach(5, 6);

    assertThat(cluster.listRequests(FrameType.WATCH_METADATA)).isEmpty();
    cluster.awaitResult(sendTo("topic-2"));
    cluster.awaitRefusal(sendTo("topic-1"), ErrorCode.TOPIC_NOT_FOUND);
  }

  @Test
  void furtherTopicThatOnlyTheControllerKnowsIsFound() {
    sendToEach(0, 5);
    cluster.createTopic("newer", 0);

    cluster.awaitResult(sendTo("newer"));

    cluster.awaitRefusal(sendTo("missing"), ErrorCode.TOPIC_NOT_FOUND);
    assertThat(cluster.groups.get(0).listBodies()).hasSize(6);
  }

  @Test
  void furtherTopicNeedsNoController() {
    cluster.awaitResult(sendTo("topic-1"));
    cluster.groups.get(1).electLeader(FakeCluster.NO_LEADER);

    cluster.awaitResult(sendTo("topic-2"));

    assertThat(cluster.listRequests(FrameType.WATCH_METADATA)).isEmpty();
  }

  @Test
  void nodesThatAreBehindTheCopyDoNotProveThatATopicIsMissing() {
    ClusterMetadata older = cluster.controllerMetadata;
    cluster.createTopic("newer", 0);
    ClusterMetadata newer = cluster.controllerMetadata;
    cluster.awaitResult(sendTo("newer"));
    cluster.controllerMetadata = older;

    CompletableFuture<SendResult> send = sendTo("topic-1");
    cluster.runtime.advanceMs(1000);
    assertThat(send).isNotDone();
    cluster.brokerMetadata = newer;

    cluster.awaitResult(send);
    assertThat(cluster.groups.get(0).listBodies()).containsExactly("newer", "topic-1");
  }

  @Test
  void nodeThatIgnoresTheSelectionSendsAllTopics() {
    cluster.awaitResult(sendTo("topic-1"));
    cluster.ignoresSelections = true;

    cluster.awaitResult(sendTo("topic-2"));
    cluster.awaitResult(sendTo("topic-3"));

    assertThat(cluster.listRequests(FrameType.GET_METADATA)).hasSize(2);
  }

  @Test
  void adminClientListsAllTopics() {
    cluster.awaitResult(sendTo("topic-1"));

    assertThat(cluster.awaitResult(cluster.client.newAdminClient().listTopicsAsync()))
        .hasSize(TOPIC_COUNT + 2);
  }

  @Test
  void producerMayUseMoreTopicsThanASelectionHolds() {
    sendToEach(0, TOPIC_COUNT);

    assertThat(cluster.groups.get(0).listBodies()).hasSize(TOPIC_COUNT);
  }

  private void sendToEach(int startNumber, int endNumber) {
    IntStream.range(startNumber, endNumber)
        .forEach(number -> cluster.awaitResult(sendTo("topic-" + number)));
  }

  private CompletableFuture<SendResult> sendTo(String topic) {
    return producer.sendAsync(Message.builder(topic).body(topic).build());
  }
}
