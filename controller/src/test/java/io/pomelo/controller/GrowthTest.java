package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.controller.placement.HashShare;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.ManualClock;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.SynchronizeGroupRequest;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.AbandonGroupsRequest;
import io.pomelo.protocol.metadata.AddGroupRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.MetadataChangeResponse;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.RebalanceRequest;
import io.pomelo.protocol.metadata.SetGroupStatusRequest;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metadata.WatchMetadataRequest;
import io.pomelo.raft.machine.LocalReplicatedLog;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plays the leaders of all groups against one controller. */
class GrowthTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  private final ManualClock clock = new ManualClock();
  private final LocalReplicatedLog log = new LocalReplicatedLog(clock);
  private ClusterMetadata initialMetadata = createCluster(1);
  private Controller controller = new Controller(log, Checkpoint.EMPTY, initialMetadata, clock);
  private long operationCount;

  @BeforeEach
  void electLeader() {
    log.setLeader(controller, true);
  }

  @Test
  void moveIsKnownOnlyToItsSourceUntilThatHasAppliedItEvenAcrossARestart() {
    createTopic("orders", 8);
    addGroup(1);
    long version = rebalanceGroups();
    synchronizeGroup(0, version);
    assertThat(synchronizeGroup(0, version).version())
        .as("before the target has reported")
        .isEqualTo(version);
    synchronizeGroup(1, version);
    restartFromCheckpoint();

    assertThat(synchronizeGroup(0, version).version()).isEqualTo(version + 1);
    assertThat(synchronizeGroup(1, version).version()).isEqualTo(version);
    assertThatThrownBy(() -> createTopic("stock", 2))
        .hasMessageContaining("waits for group 0 to seal");

    synchronizeGroup(0, version + 1);
    assertThat(synchronizeGroup(1, version).version()).isEqualTo(version + 1);
  }

  @Test
  void unconfirmedSealWaitsUntilItsSourceCanReadIt() {
    createTopic("orders", 8);
    addGroup(1);
    long version = rebalanceGroups();
    synchronizeGroup(0, version);
    synchronizeGroup(1, version);
    synchronizeGroup(1, version, 1L << 30);
    assertThatThrownBy(() -> createTopic("stock", 2)).hasMessageContaining("to seal");

    clock.advanceMs(3000);
    synchronizeGroup(1, version, 1L << 30);
    assertThat(controller.getMetadata().getUnconfirmedSeal()).isNull();

    synchronizeGroup(0, version, 1L << 30);
    synchronizeGroup(1, version, 1L << 30);
    assertThat(controller.getMetadata().getUnconfirmedSeal()).isNotNull();
  }

  @Test
  void smallTopicsBecomeColocatedWhenAGroupIsRemoved() {
    startCluster(3);
    createTopic("orders", 2);
    createTopic("stock", 2);

    changeMetadata(
        FrameType.SET_GROUP_STATUS,
        new SetGroupStatusRequest(newOperationId(), 2, GroupStatus.DRAINING));
    while (moveOneGroup()) {
      restartFromCheckpoint();
    }

    ClusterMetadata metadata = controller.getMetadata();
    assertThat(HashShare.coverRanges(metadata.getTopic("orders").queueRanges()))
        .isEqualTo(HashShare.coverRanges(metadata.getTopic("stock").queueRanges()));
  }

  @Test
  void promotedControllerCanRemoveAGroupThatNoLongerExists() {
    startCluster(2);
    log.setFormatVersion(FormatVersion.V3);
    createTopic("orders", 8);
    log.setRestoreGeneration(1);
    controller.recoverMetadata((_, _, _, _) -> {}, initialMetadata.getTopology());
    assertThatThrownBy(() -> abandonGroup(1)).hasMessageContaining("groups [0, 1]");
    synchronizeGroup(0, 1);
    assertThatThrownBy(() -> abandonGroup(0)).hasMessageContaining("cannot be abandoned");

    abandonGroup(1);

    ClusterMetadata metadata = controller.getMetadata();
    assertThat(RestoreGeneration.getGeneration(metadata.getVersion())).isEqualTo(1);
    assertThat(metadata.getGroups()).hasSize(1);
    assertThat(metadata.getTopic("orders").listGroupIds()).containsExactly(0);
    assertThat(metadata.getTopic("orders").getQueueCount()).isEqualTo(8);
    createTopic("stock", 1);
  }

  private void abandonGroup(int groupId) {
    changeMetadata(
        FrameType.ABANDON_GROUPS, new AbandonGroupsRequest(newOperationId(), List.of(groupId)));
  }

  @Test
  void promotedControllerAwaitsAnUnknownGroupWithNewerMetadata() {
    log.setRestoreGeneration(1);
    synchronizeGroup(0, 1);
    synchronizeGroup(1, 2);

    assertThatThrownBy(() -> createTopic("orders", 1))
        .hasMessageContaining("waits for the metadata of groups [1]");
  }

  @Test
  void restoredControllerRefusesAndDoesNotAwaitAGroupThatItsPlanLacks() {
    log.setRestoreGeneration(2);
    Topology backup = initialMetadata.getTopology();
    Topology planned =
        new Topology(
            RestoreGeneration.getFirstValue(1),
            backup.nodes(),
            backup.groups(),
            backup.controllerNodeIds());
    recoverMetadata(planned);

    Throwable refusal = catchThrowable(() -> synchronizeGroup(1, 5));
    synchronizeGroup(0, 1);
    recoverMetadata(planned);

    createTopic("orders", 1);
    assertThat(refusal).hasMessageContaining("has no group 1");
  }

  @Test
  void reportOfAnEarlierGenerationDoesNotReplaceThatOfAGroupWithTheSameId() {
    log.setRestoreGeneration(1);
    synchronizeGroup(0, 1);
    recoverMetadata(initialMetadata.getTopology());
    createTopic("orders", 8);
    addGroup(1);
    long version = rebalanceGroups();

    synchronizeGroup(1, version);
    synchronizeGroup(1, 5);
    synchronizeGroup(0, version);

    assertThat(synchronizeGroup(0, version).version()).isEqualTo(version + 1);
  }

  @Test
  void topicsStayColocatedInEveryVersionAndKeepFewRanges() {
    createTopic("orders", 240);
    createTopic("single", 1);
    for (int groupId = 1; groupId < 12; groupId++) {
      addGroup(groupId);
      rebalanceGroups();
      while (moveOneGroup()) {
        createTopic("topic-" + operationCount, CreateTopicRequest.DEFAULT_QUEUE_COUNT);
        assertThat(
                controller.getMetadata().listTopics().stream()
                    .map(topic -> HashShare.coverRanges(topic.queueRanges()))
                    .distinct())
            .hasSize(1);
      }
    }

    TopicMetadata orders = controller.getMetadata().getTopic("orders");
    assertThat(HashShare.coverRanges(orders.queueRanges()))
        .isEqualTo(HashShare.listTargets(controller.getMetadata().getGroups()));
    assertThat(orders.getQueueCount()).isEqualTo(240);
    assertThat(orders.queueRanges()).hasSizeLessThan(2 * 12);
    assertThat(orders.listQueues()).extracting(QueueMetadata::index).doesNotHaveDuplicates();
  }

  @Test
  void smallTopicBecomesColocatedWhenItGetsAQueueForEachGroup() {
    startCluster(3);
    createTopic("orders", 3);
    createTopic("small", 1);

    changeMetadata(
        FrameType.RAISE_QUEUE_COUNT, new RaiseQueueCountRequest(newOperationId(), "small", 6));

    assertThat(moveOneGroup()).isTrue();
    assertThat(moveOneGroup()).isFalse();
    TopicMetadata small = controller.getMetadata().getTopic("small");
    assertThat(small.queueRanges()).extracting(QueueRange::queueCount).containsExactly(2, 2, 2);
    assertThat(HashShare.coverRanges(small.queueRanges()))
        .isEqualTo(
            HashShare.coverRanges(controller.getMetadata().getTopic("orders").queueRanges()));
    assertThat(small.listPredecessors(small.listQueues().getLast()))
        .extracting(QueueMetadata::index)
        .containsExactly(0, 6);
  }

  @Test
  void deltaOfOneMoveIsSmallAt333GroupsWith30000QueuesEach() {
    startCluster(333);
    IntStream.range(0, 10).forEach(number -> createTopic("topic-" + number, 333 * 3000));
    addGroup(333);
    rebalanceGroups();
    ClusterMetadata before = controller.getMetadata();

    assertThat(moveOneGroup()).isTrue();

    ByteBuf delta = encodeValue(controller.getMetadata().getUpdateSince(before.getVersion()));
    assertThat(delta.readableBytes()).isLessThan(1000);
    assertThat(before.applyUpdate(MetadataUpdate.decode(delta)).listTopics())
        .isEqualTo(controller.getMetadata().listTopics());
    assertThat(encodeValue(controller.getMetadata()).readableBytes()).isLessThan(128 << 10);
  }

  @Test
  void idsOfARemovedGroupAreNeverReused() {
    addGroup(1);
    assertThatThrownBy(() -> addGroup(1)).hasMessageContaining("group id 1");
    long version =
        changeMetadata(
            FrameType.SET_GROUP_STATUS,
            new SetGroupStatusRequest(newOperationId(), 1, GroupStatus.DRAINING));
    clock.advanceMs(1000);
    synchronizeGroup(0, version);
    restartFromCheckpoint();

    assertThat(controller.getMetadata().getNodes()).hasSize(3);
    assertThatThrownBy(() -> addGroup(1)).hasMessageContaining("that of a removed group");
  }

  private static ClusterMetadata createCluster(int groupCount) {
    return ClusterMetadata.createInitial(
        CLUSTER_ID,
        IntStream.range(0, groupCount)
            .boxed()
            .flatMap(groupId -> listNodes(groupId).stream())
            .toList(),
        List.of(0, 1, 2));
  }

  private static List<NodeMetadata> listNodes(int groupId) {
    return IntStream.range(3 * groupId, 3 * groupId + 3)
        .mapToObj(
            id -> new NodeMetadata(id, groupId, "node-" + id + ":7400", "node-" + id + ":7401"))
        .toList();
  }

  private static ByteBuf encodeValue(Encodable value) {
    ByteBuf buffer = Unpooled.buffer();
    value.encode(buffer);
    return buffer;
  }

  private void startCluster(int groupCount) {
    initialMetadata = createCluster(groupCount);
    replaceController(Checkpoint.EMPTY);
  }

  private void restartFromCheckpoint() {
    MemoryCheckpointBuilder builder = new MemoryCheckpointBuilder();
    controller.captureCheckpoint(builder);
    replaceController(builder.publish());
  }

  private void recoverMetadata(Topology plannedTopology) {
    controller.recoverMetadata((_, _, _, _) -> {}, plannedTopology);
    log.applyCommands(controller);
  }

  private void replaceController(Checkpoint checkpoint) {
    log.setLeader(controller, false);
    controller = new Controller(log, checkpoint, initialMetadata, clock);
    log.setLeader(controller, true);
  }

  /** Lets groups report until one has received and applied a move, and returns whether one has. */
  private boolean moveOneGroup() {
    ClusterMetadata metadata = controller.getMetadata();
    metadata.getGroups().forEach(group -> synchronizeGroup(group.groupId(), metadata.getVersion()));
    for (GroupMetadata group : metadata.getGroups()) {
      if (synchronizeGroup(group.groupId(), metadata.getVersion()).version()
          > metadata.getVersion()) {
        synchronizeGroup(group.groupId(), metadata.getVersion() + 1);
        return true;
      }
    }
    return false;
  }

  private MetadataUpdate synchronizeGroup(int groupId, long appliedVersion) {
    return synchronizeGroup(groupId, appliedVersion, MemoryUse.UNKNOWN_BUDGET);
  }

  /** Only a group of format version 2 reports a budget. */
  private MetadataUpdate synchronizeGroup(int groupId, long appliedVersion, long budgetBytes) {
    return sendRequest(
        FrameType.SYNCHRONIZE_GROUP,
        new SynchronizeGroupRequest(
            new WatchMetadataRequest(CLUSTER_ID, appliedVersion, 0),
            new GroupReport(
                groupId, appliedVersion, List.of(), List.of(), budgetBytes, FormatVersion.CURRENT)),
        MetadataUpdate::decode);
  }

  private void createTopic(String name, int queueCount) {
    changeMetadata(
        FrameType.CREATE_TOPIC,
        new CreateTopicRequest(newOperationId(), name, queueCount, TopicConfig.DEFAULT));
  }

  private void addGroup(int groupId) {
    changeMetadata(
        FrameType.ADD_GROUP,
        new AddGroupRequest(
            newOperationId(),
            listNodes(groupId),
            List.of(newOperationId(), newOperationId(), newOperationId())));
  }

  private long rebalanceGroups() {
    return changeMetadata(FrameType.REBALANCE, new RebalanceRequest(newOperationId()));
  }

  private long changeMetadata(FrameType type, Encodable body) {
    return sendRequest(type, body, MetadataChangeResponse::decode).metadataVersion();
  }

  private UUID newOperationId() {
    return new UUID(0, ++operationCount);
  }

  private <T> T sendRequest(FrameType type, Encodable body, Function<ByteBuf, T> decoder) {
    RecordingConnection connection = new RecordingConnection();
    Request request = connection.newRequest(type);
    controller.dispatchRequest(request, encodeValue(body));
    clock.advanceMs(100);
    controller.poll();
    log.applyCommands(controller);
    return connection.takeResponse(request).orElseThrow().decodeBody(decoder);
  }
}
