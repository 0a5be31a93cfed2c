package io.pomelo.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EncodedTopicTableTest {
  /** "Aa" and "BB" have the same hash, so each name shares its hash with three others. */
  private static final List<String> NAMES =
      IntStream.range(0, 40)
          .mapToObj(i -> List.of("AaAa", "AaBB", "BBAa", "BBBB").get(i % 4) + i / 4)
          .toList();

  private ClusterMetadata source =
      ClusterMetadata.createInitial(
          new UUID(1, 2), List.of(new NodeMetadata(0, 0, "a:1", "a:2")), List.of(0));
  private ClusterMetadata copy = ClusterMetadata.EMPTY_FOR_CLIENT;

  @Test
  void agreesWithItsSourceAfterRandomUpdates() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      for (int i = random.nextInt(6); i >= 0; i--) {
        changeTopic(NAMES.get(random.nextInt(NAMES.size())), random.nextInt(3));
      }
      copy = copy.applyUpdate(source.getUpdateSince(round % 20 == 0 ? 0 : copy.getVersion()));

      String name = NAMES.get(random.nextInt(NAMES.size()));
      assertThat(copy.findTopic(name)).isEqualTo(source.findTopic(name));
      assertThat(copy.getTopicCount()).isEqualTo(source.getTopicCount());
      if (round % 20 == 19) {
        assertThat(copy.listTopics()).isEqualTo(source.listTopics());
      }
    }
  }

  @Test
  void decodesOnlyTheUsedTopics() {
    NAMES.forEach(this::createTopic);
    copy = copy.applyUpdate(source.getUpdateSince(0));
    assertThat(copy.findTopic(NAMES.get(1))).isNotNull();
    assertThat(copy.findTopic("missing")).isNull();

    NAMES.forEach(this::replaceQueues);
    copy = copy.applyUpdate(source.getUpdateSince(copy.getVersion()));

    assertThat(copy.streamUsedTopics()).containsExactly(source.getTopic(NAMES.get(1)));
  }

  private void changeTopic(String name, int changeKind) {
    if (source.findTopic(name) == null) {
      createTopic(name);
    } else if (changeKind == 0) {
      source = source.deleteTopic(name);
    } else if (changeKind == 1) {
      source = source.alterTopic(name, TopicConfig.DEFAULT.withRetentionBytes(source.getVersion()));
    } else {
      replaceQueues(name);
    }
  }

  private void createTopic(String name) {
    source =
        source.createTopic((int) source.getVersion(), name, TopicConfig.DEFAULT, createRanges());
  }

  private void replaceQueues(String name) {
    TopicMetadata topic = source.getTopic(name);
    source =
        source.changeLayouts(
            List.of(
                topic.createLayoutChange(
                    source.getVersion() + 1, topic.queueRanges(), createRanges())));
  }

  private List<QueueRange> createRanges() {
    return List.of(new QueueRange(0, (int) source.getVersion(), 1, HashRange.ALL));
  }
}
