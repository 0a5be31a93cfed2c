package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.controller.placement.QueueIdAllocator;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.ManualClock;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.RecordingConnection.Frame;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.growth.CheckRelayReport;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.SynchronizeGroupRequest;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.MetadataChangeResponse;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.metadata.WatchMetadataRequest;
import io.pomelo.raft.machine.LocalReplicatedLog;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final ClusterMetadata INITIAL =
      ClusterMetadata.createInitial(
          CLUSTER_ID,
          IntStream.range(0, 9)
              .mapToObj(id -> new NodeMetadata(id, id / 3, "node:7400", "node:7401"))
              .toList(),
          List.of(0, 3, 6));

  private final ManualClock clock = new ManualClock();
  private final LocalReplicatedLog log = new LocalReplicatedLog(clock);
  private final RecordingConnection connection = new RecordingConnection();
  private Controller controller = new Controller(log, Checkpoint.EMPTY, INITIAL, clock);
  private long operationCount;

  @BeforeEach
  void electLeader() {
    log.setLeader(controller, true);
  }

  @Test
  void keyMapsToOneGroupInAllTopicsWithAQueuePerGroup() {
    TopicMetadata orders = createTopic("orders", CreateTopicRequest.DEFAULT_QUEUE_COUNT);
    TopicMetadata payments = createTopic("payments", 100);

    assertThat(orders.getQueueCount()).isEqualTo(24);
    assertThat(payments.getQueueCount()).isEqualTo(100);
    assertThat(new Random(1).longs(1000))
        .allMatch(
            keyHash -> orders.routeKey(keyHash).groupId() == payments.routeKey(keyHash).groupId());
  }

  @Test
  void deletedQueuesCountTowardTheLimitOfQueueIds() {
    int queueCount = 3 * QueueIdAllocator.MAX_TOPIC_QUEUES_PER_GROUP;
    for (int i = 0;
        i < QueueIdAllocator.MAX_QUEUE_IDS_PER_GROUP / QueueIdAllocator.MAX_TOPIC_QUEUES_PER_GROUP;
        i++) {
      createTopic("orders", queueCount);
      changeTopic(FrameType.DELETE_TOPIC, new DeleteTopicRequest(newOperationId(), "orders"));
    }

    assertThatThrownBy(() -> createTopic("orders", 3))
        .hasMessageContaining("queues ever created in group 0 is 2000001");
  }

  @Test
  void topicsOfAGroupShareItsQueueLimit() {
    IntStream.range(0, 4).forEach(i -> createTopic("large-" + i, 300_000));

    assertThatThrownBy(() -> createTopic("orders", 3))
        .hasMessageContaining("group 0 is 400001 queues");
  }

  @Test
  void minRetentionIsRefusedUntilEveryGroupHasFormatVersion4() {
    reportFormatVersion(0, FormatVersion.V4);
    reportFormatVersion(1, FormatVersion.V4);
    reportFormatVersion(2, FormatVersion.V3);

    assertThatThrownBy(this::createGuaranteedTopic)
        .hasMessageContaining("min-retention needs format version 4, which groups [2]");
    assertThat(controller.getMetadata().findTopic("audit")).isNull();
  }

  @Test
  void minRetentionSurvivesOtherChangesAndARestart() {
    IntStream.range(0, 3).forEach(groupId -> reportFormatVersion(groupId, FormatVersion.V4));
    createGuaranteedTopic();

    alterRetention(7000);
    assertThatThrownBy(() -> alterRetention(4000))
        .hasMessageContaining(
            "min-retention is 5000 ms, but must not exceed the retention of 4000");
    restartFromCheckpoint();

    assertThat(controller.getMetadata().getTopic("audit").config())
        .extracting(TopicConfig::retentionMs, TopicConfig::minRetentionMs)
        .containsExactly(7000L, 5000L);
  }

  private void createGuaranteedTopic() {
    changeTopic(
        FrameType.CREATE_TOPIC,
        new CreateTopicRequest(
            newOperationId(), "audit", 3, TopicConfig.DEFAULT.withMinRetentionMs(5000)));
  }

  private void alterRetention(long retentionMs) {
    changeTopic(
        FrameType.ALTER_TOPIC,
        new AlterTopicRequest(
            newOperationId(), "audit", retentionMs, null, null, null, null, null));
  }

  private void reportFormatVersion(int groupId, int formatVersion) {
    sendRequest(
        FrameType.SYNCHRONIZE_GROUP,
        new SynchronizeGroupRequest(
            new WatchMetadataRequest(CLUSTER_ID, 1, 1000),
            new GroupReport(
                groupId,
                1,
                List.of(),
                List.of(),
                1L << 30,
                formatVersion,
                List.of(),
                0,
                0,
                CheckRelayReport.EMPTY)));
  }

  @Test
  void attributesSurviveARestartAndEndWithTheirTopic() {
    createTopic("orders", 3);
    ClusterMetadata copy = controller.getMetadata();
    AlterTopicRequest change =
        AlterTopicRequest.ofAttributes(newOperationId(), "orders", Map.of("fifo", "true"));

    changeTopic(FrameType.ALTER_TOPIC, change);
    createTopic("payments", 3);
    restartFromCheckpoint();

    copy = copy.applyUpdate(controller.getMetadata().getUpdateSince(copy.getVersion()));
    assertThat(copy.getAttributes().getValues("orders")).isEqualTo(change.attributes());
    assertThatThrownBy(
            () ->
                changeTopic(
                    FrameType.ALTER_TOPIC,
                    AlterTopicRequest.ofAttributes(
                        newOperationId(), "orders", Map.of("name", "x".repeat(1024)))))
        .hasMessageContaining("limit of 1024 bytes");
    changeTopic(FrameType.DELETE_TOPIC, new DeleteTopicRequest(newOperationId(), "orders"));
    copy = copy.applyUpdate(controller.getMetadata().getUpdateSince(copy.getVersion()));
    assertThat(copy.getAttributes().valuesByTopic()).isEmpty();
  }

  @Test
  void firstValueOfAMissingAttributeIsKept() {
    createTopic("orders", 3);

    addMissingNamespace("first");
    addMissingNamespace("second");

    assertThat(controller.getMetadata().getAttributes().getValues("orders"))
        .containsEntry("namespace", "first");
  }

  private void addMissingNamespace(String namespace) {
    changeTopic(
        FrameType.ALTER_TOPIC,
        AlterTopicRequest.ofMissingAttributes(
            newOperationId(), "orders", Map.of("namespace", namespace)));
  }

  @Test
  void smallTopicsRotateOverGroups() {
    assertThat(IntStream.range(0, 4).map(i -> createTopic("topic-" + i, 1).routeKey(1).groupId()))
        .containsExactly(0, 1, 2, 0);
    assertThat(createTopic("pair", 2).queueRanges())
        .extracting(QueueRange::groupId)
        .containsExactly(1, 2);
  }

  @Test
  void idsAreDenseAndNotReusedAfterDeletionAndRestart() {
    TopicMetadata deleted = createTopic("orders", 6);
    changeTopic(FrameType.DELETE_TOPIC, new DeleteTopicRequest(newOperationId(), "orders"));
    restartFromCheckpoint();

    TopicMetadata recreated = createTopic("orders", 6);

    assertThat(recreated.topicId()).isEqualTo(deleted.topicId() + 1);
    assertThat(recreated.listQueues(1)).extracting(QueueMetadata::queueId).containsExactly(2, 3);
  }

  @Test
  void retriedOperationsReturnOriginalResultAfterRestart() {
    CreateTopicRequest create = newCreateRequest("orders", 3);
    DeleteTopicRequest delete = new DeleteTopicRequest(newOperationId(), "orders");
    long createVersion = changeTopic(FrameType.CREATE_TOPIC, create);
    long deleteVersion = changeTopic(FrameType.DELETE_TOPIC, delete);
    TopicMetadata recreated = createTopic("orders", 9);
    restartFromCheckpoint();

    assertThat(changeTopic(FrameType.CREATE_TOPIC, create)).isEqualTo(createVersion);
    assertThat(changeTopic(FrameType.DELETE_TOPIC, delete)).isEqualTo(deleteVersion);
    assertThat(controller.getMetadata().getTopic("orders")).isEqualTo(recreated);
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V2, FormatVersion.V3})
  void deletionOfAnEarlierTopicIsRefusedFromFormatVersion3(int formatVersion) {
    log.setFormatVersion(formatVersion);
    int otherTopicId = createTopic("orders", 3).topicId() + 1;
    DeleteTopicRequest delete = new DeleteTopicRequest(newOperationId(), "orders", otherTopicId);

    if (formatVersion == FormatVersion.V3) {
      assertThatThrownBy(() -> changeTopic(FrameType.DELETE_TOPIC, delete))
          .hasMessageContaining("is newer than the request");
      assertThat(controller.getMetadata().findTopic("orders")).isNotNull();
    } else {
      // Replicas of release 0.2.0 ignore the id, and all replicas must agree.
      changeTopic(FrameType.DELETE_TOPIC, delete);
      assertThat(controller.getMetadata().findTopic("orders")).isNull();
    }
  }

  @Test
  void alterChangesOnlyGivenSettings() {
    createTopic("stock", 3);

    changeTopic(
        FrameType.ALTER_TOPIC,
        new AlterTopicRequest(newOperationId(), "stock", 1000L, null, 2000L, 3000L, null, null));
    changeTopic(
        FrameType.ALTER_TOPIC,
        new AlterTopicRequest(
            newOperationId(),
            "stock",
            null,
            TransactionOrder.COMMIT,
            null,
            null,
            BacklogPolicy.DROP,
            4000L));

    assertThat(controller.getMetadata().getTopic("stock").config())
        .isEqualTo(
            new TopicConfig(1000, TransactionOrder.COMMIT, 2000, 3000, BacklogPolicy.DROP, 4000));
  }

  @Test
  void refusedChangesNameTheCauseAndChangeNothing() {
    createTopic("orders", 3);

    assertThatThrownBy(() -> createTopic("orders", 3)).hasMessage("topic 'orders' already exists");
    assertThatThrownBy(() -> createTopic("large", Integer.MAX_VALUE))
        .hasMessageContaining("2147483647 queues, above the limit of 300000");

    assertThatThrownBy(
            () ->
                changeTopic(
                    FrameType.DELETE_TOPIC, new DeleteTopicRequest(newOperationId(), "missing")))
        .hasMessage("topic 'missing' does not exist");
    assertThat(controller.getMetadata().getVersion()).isEqualTo(2);
    assertThat(createTopic("stock", 3).listQueues()).allMatch(queue -> queue.queueId() == 1);
  }

  @Test
  void invalidRequestsNeverReachTheLog() {
    Encodable invalidName =
        target -> {
          Wire.writeUuid(target, newOperationId());
          Wire.writeString(target, "two words");
        };
    long endPosition = log.getEndPosition();

    assertThatThrownBy(() -> changeTopic(FrameType.DELETE_TOPIC, invalidName))
        .hasMessageContaining("topic name 'two words'");
    assertThatThrownBy(() -> changeTopic(FrameType.CREATE_TOPIC, Encodable.EMPTY))
        .hasMessageContaining("truncated");
    assertThat(log.getEndPosition()).isEqualTo(endPosition);
  }

  @Test
  void watchIsAnsweredByTheNextChange() {
    Request watch = sendWatch(CLUSTER_ID, 1);
    assertThat(connection.takeResponse(watch)).isEmpty();

    TopicMetadata topic = createTopic("orders", 3);

    assertThat(takeUpdate(watch).topics()).containsExactly(topic);
    assertThat(takeUpdate(sendWatch(CLUSTER_ID, 1)).topics()).containsExactly(topic);
  }

  @Test
  void watchIsAnsweredEmptyWhenReplacedOrTimedOut() {
    Request replaced = sendWatch(CLUSTER_ID, 1);
    Request watch = sendWatch(CLUSTER_ID, 1);
    assertThat(takeUpdate(replaced).version()).isEqualTo(1);

    clock.advanceMs(1000);
    controller.poll();

    assertThat(takeUpdate(watch).version()).isEqualTo(1);
  }

  @Test
  void watchFailsOnFollowerAndForAnotherCluster() {
    assertThat(takeResponse(sendWatch(new UUID(9, 9), 1)).errorCode())
        .isEqualTo(ErrorCode.CLUSTER_MISMATCH);
    Request watch = sendWatch(CLUSTER_ID, 1);

    log.setLeader(controller, false);

    assertThat(takeResponse(watch).errorCode()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(takeResponse(sendWatch(CLUSTER_ID, 1)).errorCode()).isEqualTo(ErrorCode.NOT_LEADER);
  }

  private void restartFromCheckpoint() {
    MemoryCheckpointBuilder builder = new MemoryCheckpointBuilder();
    controller.captureCheckpoint(builder);
    log.setLeader(controller, false);
    controller = new Controller(log, builder.publish(), INITIAL, clock);
    electLeader();
    reportAppliedVersion();
  }

  private UUID newOperationId() {
    return new UUID(0, ++operationCount);
  }

  private CreateTopicRequest newCreateRequest(String name, int queueCount) {
    return new CreateTopicRequest(newOperationId(), name, queueCount, TopicConfig.DEFAULT);
  }

  private TopicMetadata createTopic(String name, int queueCount) {
    changeTopic(FrameType.CREATE_TOPIC, newCreateRequest(name, queueCount));
    return controller.getMetadata().getTopic(name);
  }

  private long changeTopic(FrameType type, Encodable body) {
    Request request = sendRequest(type, body);
    reportAppliedVersion();
    return takeResponse(request).decodeBody(MetadataChangeResponse::decode).metadataVersion();
  }

  /** Every group reports the newest version, on a connection of its own. */
  private void reportAppliedVersion() {
    long version = controller.getMetadata().getVersion();
    for (int groupId = 0; groupId < 3; groupId++) {
      GroupReport report =
          new GroupReport(
              groupId,
              version,
              List.of(),
              List.of(),
              MemoryUse.UNKNOWN_BUDGET,
              FormatVersion.V4,
              List.of(),
              0,
              0,
              CheckRelayReport.EMPTY);
      controller.dispatchRequest(
          new RecordingConnection().newRequest(FrameType.SYNCHRONIZE_GROUP),
          ControllerFixture.encodeValue(
              new SynchronizeGroupRequest(
                  new WatchMetadataRequest(CLUSTER_ID, version, 0), report)));
    }
    controller.poll();
  }

  private Request sendWatch(UUID clusterId, long knownVersion) {
    return sendRequest(
        FrameType.WATCH_METADATA, new WatchMetadataRequest(clusterId, knownVersion, 1000));
  }

  private Request sendRequest(FrameType type, Encodable body) {
    ByteBuf buffer = Unpooled.buffer();
    body.encode(buffer);
    Request request = connection.newRequest(type);
    controller.dispatchRequest(request, buffer);
    log.applyCommands(controller);
    controller.poll();
    return request;
  }

  private MetadataUpdate takeUpdate(Request watch) {
    return takeResponse(watch).decodeBody(MetadataUpdate::decode);
  }

  private Frame takeResponse(Request request) {
    return connection.takeResponse(request).orElseThrow();
  }
}
