package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.ShardStep;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Action;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Item;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.StartPolicy;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.metadata.SubscriptionTable;
import io.pomelo.protocol.metadata.TopicConfig;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SubscriptionCatalogTest {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final long NOW_MS = 1_800_000_000_000L;

  private final MetadataCatalog catalog =
      new MetadataCatalog(
          ClusterMetadata.createInitial(
              CLUSTER_ID,
              List.of(
                  new NodeMetadata(0, 0, "127.0.0.1:7400", "127.0.0.1:7401"),
                  new NodeMetadata(1, 1, "127.0.0.1:7402", "127.0.0.1:7403")),
              List.of(0)));

  @BeforeEach
  void upgradeCluster() {
    catalog.applyChange(
        new CreateTopicRequest(new UUID(0, 1), "orders", 8, TopicConfig.DEFAULT), FormatVersion.V3);
    catalog.applyShardStep(
        new ShardStep(ShardStep.Action.ENABLE_SHARDS, 0, 0, List.of()), FormatVersion.CURRENT);
  }

  @Test
  void importKeepsTheEarliestStartAndPrecedesEveryCreation() {
    applyChange(Action.IMPORT, 0, createItem("stock", StartPolicy.LATEST, 9000));
    applyChange(Action.FINISH_IMPORT, 0);
    applyChange(Action.CREATE, 0, createItem("audit", StartPolicy.AT_TIME, 100));
    assertThat(listSubscriptions()).containsOnlyKeys("stock");

    applyChange(Action.IMPORT, 1, createItem("stock", StartPolicy.LATEST, 5000));
    applyChange(Action.IMPORT, 1, createItem("stock", StartPolicy.LATEST, 7000));
    applyChange(Action.FINISH_IMPORT, 1);
    applyChange(Action.CREATE, 0, createItem("audit", StartPolicy.AT_TIME, 100));

    assertThat(listSubscriptions().get("stock").startMs()).isEqualTo(5000);
    assertThat(listSubscriptions().get("audit").startMs()).isEqualTo(NOW_MS - 100);
    ByteBuf checkpoint = Unpooled.buffer();
    catalog.encode(checkpoint);
    assertThat(MetadataCatalog.decode(checkpoint).getMetadata().getSubscriptions())
        .isEqualTo(catalog.getMetadata().getSubscriptions());
  }

  @Test
  void budgetRefusesACreationButNeitherAnImportNorADeletion() {
    catalog.getBudgets().readBudget(Unpooled.buffer().writeInt(1).writeLong(1 << 20));
    applyChange(Action.IMPORT, 0, createItems(1000));
    applyChange(Action.FINISH_IMPORT, 0);
    applyChange(Action.FINISH_IMPORT, 1);

    assertThatThrownBy(
            () -> applyChange(Action.CREATE, 0, createItem("audit", StartPolicy.EARLIEST, 0)))
        .hasMessageContaining("in broker group 1, above the limit");
    applyChange(Action.DELETE, 0, new Item("group-0", 0, listSubscriptions().get("group-0")));
    assertThat(listSubscriptions()).hasSize(999);
  }

  @Test
  void tableAboveItsSizeLimitIsRefusedWhole() {
    applyChange(Action.IMPORT, 0, createItems(100_000));

    assertThatThrownBy(() -> applyChange(Action.IMPORT, 0, createItems(110_000)))
        .hasMessageContaining("total size of the cluster's subscriptions");
    assertThat(listSubscriptions()).hasSize(100_000);
    ByteBuf image = Unpooled.buffer();
    catalog.getMetadata().encode(image);
    assertThat((long) image.readableBytes()).isLessThan(SubscriptionTable.MAX_SIZE_BYTES);
  }

  @Test
  void requestFromBeforeARestoreChangesNothing() {
    long lostVersion = catalog.getMetadata().getVersion();
    catalog.adoptMetadata(catalog.getMetadata().skipToVersion(RestoreGeneration.getFirstValue(5)));

    catalog.changeSubscriptions(
        new ChangeSubscriptionsRequest(
            CLUSTER_ID, 0, lostVersion, Action.IMPORT, List.of(createItems(1))),
        NOW_MS);

    assertThat(listSubscriptions()).isEmpty();
  }

  private void applyChange(Action action, int groupId, Item... items) {
    catalog.changeSubscriptions(
        new ChangeSubscriptionsRequest(
            CLUSTER_ID, groupId, catalog.getMetadata().getVersion(), action, List.of(items)),
        NOW_MS);
  }

  private Map<String, SubscriptionMetadata> listSubscriptions() {
    return catalog.getMetadata().getSubscriptions().getTopic(0).byConsumerGroup();
  }

  private static Item[] createItems(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createItem("group-" + index, StartPolicy.EARLIEST, NOW_MS))
        .toArray(Item[]::new);
  }

  private static Item createItem(String consumerGroup, StartPolicy start, long startMs) {
    return new Item(consumerGroup, 0, new SubscriptionMetadata(start, startMs, List.of(), 0, 0, 0));
  }
}
