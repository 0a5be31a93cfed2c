package io.pomelo.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardMoveTest {
  private final AtomicInteger nextQueueId = new AtomicInteger(100);
  private final LayoutEditor.QueueIdSource ids = (groupId, count) -> nextQueueId.getAndAdd(count);
  private final ClusterMetadata initial =
      new LayoutEditor(
              ClusterMetadata.createInitial(
                  new UUID(1, 2),
                  List.of(
                      new NodeMetadata(0, 0, "a:1", "a:2"), new NodeMetadata(1, 1, "b:1", "b:2")),
                  List.of(0)))
          .enableShards()
          .createTopic(
              0,
              "orders",
              TopicConfig.DEFAULT,
              List.of(new QueueRange(0, 0, 4, HashRange.ALL)),
              ids)
          .build();
  private final ClusterMetadata pending = new LayoutEditor(initial).beginMove(0, 1, ids).build();
  private final long moveId = pending.getVersion();

  @Test
  void appliedMoveSurvivesUpdatesAndCheckpointsButIsNotServedAsPublished() {
    ClusterMetadata altered = pending.alterTopic("orders", TopicConfig.DEFAULT);

    ClusterMetadata copy =
        ClusterMetadata.decode(
            encodeValue(pending.applyMove(moveId).applyUpdate(altered.getUpdateSince(moveId))));

    assertThat(copy.getTopic("orders").listGroupIds()).containsExactly(1);
    MetadataUpdate served = MetadataUpdate.decode(encodeValue(copy.getUpdateSince(0)));
    assertThat(served.topics()).isEqualTo(altered.listTopics());
    assertThat(served.handedOverMoveIds()).containsExactly(moveId);
    assertThat(copy.listTopicsChangedSince(altered))
        .extracting(TopicMetadata::name)
        .containsExactly("orders");
  }

  @Test
  void sourceOwnsTheShardAgainIfAnAppliedMoveVanishes() {
    ClusterMetadata withdrawn = new LayoutEditor(pending).endMove(moveId).build();

    ClusterMetadata copy = pending.applyMove(moveId).applyUpdate(withdrawn.getUpdateSince(moveId));

    assertThat(copy.listTopics()).isEqualTo(initial.listTopics());
    assertThat(copy.getAppliedMoveIds()).isEmpty();
  }

  @Test
  void clientsCopyKeepsTheShardOfAMovedRange() {
    ClusterMetadata published = new LayoutEditor(pending).publishHandover(moveId).build();

    ClusterMetadata copy =
        ClusterMetadata.EMPTY_FOR_CLIENT.applyUpdate(MetadataUpdate.decode(encodeValue(published)));

    assertThat(copy.getTopic("orders").listQueues())
        .hasSize(4)
        .allMatch(queue -> queue.shardId() == 0 && queue.groupId() == 1);
  }

  @Test
  void sliceKeepsEveryBoundaryInFewRanges() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      int queueCount = 1 + random.nextInt(3000);
      QueueRange range =
          new QueueRange(0, 7, queueCount, HashRange.ALL.getPart(1, 2 + random.nextInt(40)));
      int first = random.nextInt(queueCount);
      int end = first + 1 + random.nextInt(queueCount - first);

      List<QueueRange> slices = range.slice(first, end);

      List<QueueMetadata> queues = new ArrayList<>();
      slices.forEach(slice -> slice.collectQueues(HashRange.ALL, queues));
      assertThat(queues).isEqualTo(IntStream.range(first, end).mapToObj(range::getQueue).toList());
      assertThat(slices).hasSizeLessThan(24);
    }
  }

  private static ByteBuf encodeValue(Encodable value) {
    ByteBuf buffer = Unpooled.buffer();
    value.encode(buffer);
    return buffer;
  }
}
