package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.placement.GroupRows;
import io.pomelo.controller.placement.QueueIdAllocator;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueueIdReuseTest {
  private final MetadataCatalog catalog =
      new MetadataCatalog(
          ClusterMetadata.createInitial(
              new UUID(1, 1),
              List.of(new NodeMetadata(0, 0, "127.0.0.1:7400", "127.0.0.1:7401")),
              List.of(0)));
  private long operationCount;

  @ParameterizedTest
  @ValueSource(longs = {256L << 20, 4L << 30})
  void idsAscendAndExistingQueuesKeepDistinctRowsWithinTheBudget(long budgetBytes) {
    setBudget(budgetBytes);
    Random random = new Random(budgetBytes);
    int endQueueId = 0;
    long createdCount = 0;
    for (int step = 0; step < 1000; step++) {
      List<TopicMetadata> topics = catalog.getMetadata().listTopics();
      if (topics.size() > random.nextInt(12)) {
        deleteTopic(topics.get(random.nextInt(topics.size())).name());
        continue;
      }
      try {
        QueueRange range = createTopic("topic-" + step, 1 + random.nextInt(40_000));
        assertThat(range.firstQueueId()).isGreaterThanOrEqualTo(endQueueId);
        endQueueId = range.getEndQueueId();
        createdCount += range.queueCount();
      } catch (PomeloException refusal) {
        assertThat(refusal).hasMessageContaining("memory-budget");
      }
      BitSet rows = new BitSet();
      for (TopicMetadata topic : catalog.getMetadata().listTopics()) {
        int firstRow = QueueIds.getRow(topic.queueRanges().getFirst().firstQueueId());
        assertThat(rows.get(firstRow, firstRow + topic.getQueueCount()).isEmpty()).isTrue();
        rows.set(firstRow, firstRow + topic.getQueueCount());
      }
      assertThat(rows.length()).isLessThanOrEqualTo(GroupRows.computeRowLimit(budgetBytes));
    }
    assertThat(createdCount).isGreaterThan(2L * QueueIdAllocator.MAX_QUEUE_IDS_PER_GROUP);
  }

  @Test
  void queuesAboveTheBudgetAreRefusedUntilADeletion() {
    setBudget(256L << 20);
    createTopic("first", 100_000);

    assertThatThrownBy(() -> createTopic("second", 100_000))
        .hasMessageContaining("the open and sealed queues would need");
    deleteTopic("first");

    assertThat(createTopic("second", 100_000).firstQueueId()).isEqualTo(QueueIds.of(1, 0));
  }

  @ParameterizedTest
  @CsvSource({"256,1023", "512,2046"})
  void idsWrapAroundAfterTheLastGenerationAndSkipOccupiedRows(
      long budgetMebibytes, int creationCount) {
    setBudget(budgetMebibytes << 20);
    createTopic("permanent", 8);
    for (int cycle = 0; cycle < creationCount; cycle++) {
      createTopic("large", 100_000);
      deleteTopic("large");
    }

    assertThat(createTopic("large", 100_000).firstQueueId()).isEqualTo(8);
  }

  @Test
  void firstGenerationSkipsTheRowsOfTheLastAfterWrappingAround() {
    setBudget(256L << 20);
    for (int cycle = 0; cycle < 1023; cycle++) {
      createTopic("large", 100_000);
      deleteTopic("large");
    }
    assertThat(createTopic("last", 8).firstQueueId()).isEqualTo(QueueIds.of(1022, 100_000));

    assertThat(createTopic("large", 100_000).firstQueueId()).isZero();
    assertThat(createTopic("next", 8).firstQueueId()).isEqualTo(100_008);
  }

  @Test
  void topicsAboveTheBudgetAreRefused() {
    setBudget(1 << 20);

    assertThatThrownBy(
            () -> IntStream.range(0, 200).forEach(number -> createTopic("topic-" + number, 1)))
        .hasMessageContaining("the cluster's topics and queue ranges would need");
  }

  @Test
  void groupWithoutABudgetGetsNoLaterGeneration() {
    for (int cycle = 0; cycle < 5; cycle++) {
      assertThat(createTopic("large", 100_000).firstQueueId()).isEqualTo(cycle * 100_000);
      deleteTopic("large");
    }
  }

  private void setBudget(long budgetBytes) {
    catalog.getBudgets().readBudget(Unpooled.buffer().writeInt(0).writeLong(budgetBytes));
  }

  private QueueRange createTopic(String name, int queueCount) {
    catalog.applyChange(
        new CreateTopicRequest(
            new UUID(0, ++operationCount), name, queueCount, TopicConfig.DEFAULT),
        FormatVersion.CURRENT);
    return catalog.getMetadata().getTopic(name).queueRanges().getFirst();
  }

  private void deleteTopic(String name) {
    catalog.applyChange(
        new DeleteTopicRequest(new UUID(0, ++operationCount), name), FormatVersion.CURRENT);
  }
}
