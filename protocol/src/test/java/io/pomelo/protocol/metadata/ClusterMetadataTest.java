package io.pomelo.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterMetadataTest {
  private static final List<NodeMetadata> NODES =
      List.of(
          new NodeMetadata(0, 0, "broker-0:7400", "broker-0:7401"),
          new NodeMetadata(1, 1, "broker-1:7400", "broker-1:7401"),
          new NodeMetadata(2, -1, "broker-2:7400", "broker-2:7401"));
  private static final ClusterMetadata INITIAL =
      ClusterMetadata.createInitial(new UUID(1, 2), NODES, List.of(2));

  @Test
  void imageSurvivesEncoding() {
    ClusterMetadata metadata = createTopic(INITIAL, "orders");

    ClusterMetadata decoded = ClusterMetadata.decode(encodeValue(metadata));

    assertThat(decoded.getClusterId()).isEqualTo(new UUID(1, 2));
    assertThat(decoded.getVersion()).isEqualTo(2);
    assertThat(decoded.getNodes()).isEqualTo(NODES);
    assertThat(decoded.getControllerNodeIds()).containsExactly(2);
    assertThat(decoded.getGroups()).extracting(GroupMetadata::groupId).containsExactly(0, 1);
    assertThat(decoded.listTopics()).isEqualTo(metadata.listTopics());
  }

  @Test
  void deltaContainsOnlyChangedTopics() {
    ClusterMetadata older = createTopic(createTopic(INITIAL, "orders"), "stock");
    ClusterMetadata newer = older.alterTopic("stock", new TopicConfig(5, TransactionOrder.COMMIT));

    MetadataUpdate update = newer.getUpdateSince(older.getVersion());

    assertThat(update.topology()).isNull();
    assertThat(update.topics()).containsExactly(newer.getTopic("stock"));
    assertThat(newer.getTopic("stock").layoutVersion()).isEqualTo(older.getVersion());
  }

  @Test
  void ignoresStaleNonContiguousAndForeignUpdates() {
    ClusterMetadata second = createTopic(INITIAL, "orders");
    ClusterMetadata third = createTopic(second, "stock");
    ClusterMetadata foreign =
        createTopic(ClusterMetadata.createInitial(new UUID(3, 4), NODES, List.of(2)), "orders");

    assertThat(third.applyUpdate(second.getUpdateSince(0))).isSameAs(third);
    assertThat(third.applyUpdate(second.getUpdateSince(third.getVersion()))).isSameAs(third);
    assertThat(INITIAL.applyUpdate(third.getUpdateSince(second.getVersion()))).isSameAs(INITIAL);
    assertThat(INITIAL.applyUpdate(foreign.getUpdateSince(0))).isSameAs(INITIAL);
  }

  @Test
  void copyOlderThanTombstonesReceivesFullImage() {
    ClusterMetadata older = createTopic(INITIAL, "orders");
    ClusterMetadata newer = older.deleteTopic("orders");
    for (int i = 0; i < ClusterMetadata.MAX_TOMBSTONES; i++) {
      newer = createTopic(newer, "temporary").deleteTopic("temporary");
    }

    MetadataUpdate update = newer.getUpdateSince(older.getVersion());

    assertThat(update.isFullImage()).isTrue();
    assertThat(update.tombstones()).hasSize(ClusterMetadata.MAX_TOMBSTONES);
    assertThat(older.applyUpdate(update).listTopics()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20, 400})
  void copiesOfCopiesMatchTheOriginal(int meanChangesPerUpdate) {
    Random random = new Random(meanChangesPerUpdate);
    List<ClusterMetadata> originals = new ArrayList<>(List.of(ClusterMetadata.EMPTY, INITIAL));
    ClusterMetadata[] chain = {INITIAL, INITIAL, INITIAL};
    for (int step = 0; step < 3000; step++) {
      String name = "topic-" + random.nextInt(10);
      chain[0] =
          chain[0].findTopic(name) == null
              ? createTopic(chain[0], name)
              : chain[0].deleteTopic(name);
      originals.add(chain[0]);
      for (int i = 1; i < chain.length; i++) {
        if (random.nextInt(meanChangesPerUpdate) == 0) {
          long overlappingVersion = Math.max(0, chain[i].getVersion() - random.nextInt(5));
          chain[i] =
              chain[i].applyUpdate(
                  MetadataUpdate.decode(
                      encodeValue(chain[i - 1].getUpdateSince(overlappingVersion))));
          assertThat(encodeValue(chain[i]))
              .isEqualTo(encodeValue(originals.get((int) chain[i - 1].getVersion())));
        }
      }
    }
  }

  @Test
  void routingAgreesWithQueueHashRangesAtEveryBoundary() {
    List<QueueRange> ranges =
        IntStream.range(0, 24)
            .mapToObj(
                groupId ->
                    new QueueRange(groupId, 7, 90 + groupId, HashRange.ALL.getPart(groupId, 24)))
            .toList();
    TopicMetadata topic = new TopicMetadata(0, "orders", TopicConfig.DEFAULT, 2, 2, ranges);

    assertThat(topic.listQueues()).hasSize(topic.getQueueCount());
    assertThat(topic.listQueues(1).get(0).index()).isEqualTo(90);
    assertThat(encodeValue(topic).readableBytes()).isLessThan(18 * ranges.size());
    for (QueueMetadata queue : topic.listQueues()) {
      for (long routingHash : List.of(queue.hashRange().start(), queue.hashRange().end() - 1)) {
        long keyHash = routingHash << 32;
        assertThat(topic.routeKey(keyHash).groupId()).isEqualTo(queue.groupId());
        assertThat(topic.routeKey(keyHash).getQueueId(keyHash)).isEqualTo(queue.queueId());
      }
    }
  }

  @Test
  void refusesTopicWhoseRangesLeaveAGap() {
    List<QueueRange> ranges = List.of(new QueueRange(0, 0, 1, HashRange.ALL.getPart(1, 2)));

    assertThatThrownBy(() -> INITIAL.createTopic(0, "orders", TopicConfig.DEFAULT, ranges))
        .hasMessageContaining("gap or overlap");
  }

  @Test
  void longestConsumerGroupNameHasValidRetryTopic() {
    String longestName = "g".repeat(Limits.MAX_NAME_LENGTH);
    String retryTopic = TopicNames.getRetryTopic(longestName);

    assertThat(new DeleteTopicRequest(new UUID(0, 1), retryTopic).name()).startsWith("%RETRY%");
    assertThatThrownBy(() -> TopicNames.checkName(retryTopic + "g")).hasMessageContaining("128");
    assertThatThrownBy(() -> TopicNames.checkName(longestName + "g")).hasMessageContaining("128");
  }

  private static ClusterMetadata createTopic(ClusterMetadata metadata, String name) {
    int id = (int) metadata.getVersion();
    return metadata.createTopic(
        id, name, TopicConfig.DEFAULT, List.of(new QueueRange(0, id, 1, HashRange.ALL)));
  }

  private static ByteBuf encodeValue(Encodable value) {
    ByteBuf buffer = Unpooled.buffer();
    value.encode(buffer);
    return buffer;
  }
}
