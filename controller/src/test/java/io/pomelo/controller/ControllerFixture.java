package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.controller.metadata.CatalogStep;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.ManualClock;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.growth.CheckRelayReport;
import io.pomelo.protocol.growth.GroupLoad;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.GrowthWait;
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
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.RebalanceRequest;
import io.pomelo.protocol.metadata.SetGroupStatusRequest;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metadata.WatchMetadataRequest;
import io.pomelo.protocol.move.MoveReport;
import io.pomelo.raft.machine.LocalReplicatedLog;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One controller, for which a test plays the operator and the leaders of all groups. */
final class ControllerFixture {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final GroupLoad NO_LOAD = new GroupLoad(1, 0, 0, 1, List.of(), List.of());

  final ManualClock clock = new ManualClock();
  final LocalReplicatedLog log = new LocalReplicatedLog(clock);
  final ClusterMetadata initialMetadata;
  Controller controller;
  int groupFormatVersion = FormatVersion.V4;
  IntFunction<GroupLoad> loadSource = _ -> NO_LOAD;

  /** What the source of each pending move reports, unless it is being cancelled. */
  MoveReport.Stage sourceStage = MoveReport.Stage.HANDED_OVER;

  long groupBudgetBytes = MemoryUse.UNKNOWN_BUDGET;
  long groupLayoutBytes;

  /** Answers the reservations of the groups that report a budget. */
  Consumer<NodeRequestSender.Callback> reservationHandler = _ -> {};

  /** The groups that send no reports. */
  Set<Integer> silentGroupIds = Set.of();

  int givenUpQueueCount;
  List<GrowthWait> groupWaits = List.of();
  private long operationCount;

  ControllerFixture(int groupCount) {
    initialMetadata =
        ClusterMetadata.createInitial(
            CLUSTER_ID,
            IntStream.range(0, groupCount)
                .boxed()
                .flatMap(groupId -> listNodes(groupId).stream())
                .toList(),
            List.of(0, 1, 2));
    controller = new Controller(log, Checkpoint.EMPTY, initialMetadata, clock);
    log.setLeader(controller, true);
  }

  static ControllerFixture createWithShards(int groupCount) {
    ControllerFixture fixture = new ControllerFixture(groupCount);
    fixture.runUntil(() -> fixture.getMetadata().getShards().isEnabled());
    return fixture;
  }

  ClusterMetadata getMetadata() {
    return controller.getMetadata();
  }

  void restartFromCheckpoint() {
    MemoryCheckpointBuilder builder = new MemoryCheckpointBuilder();
    controller.captureCheckpoint(builder);
    log.setLeader(controller, false);
    controller = new Controller(log, builder.publish(), initialMetadata, clock);
    log.setLeader(controller, true);
  }

  void recoverMetadata(Topology plannedTopology) {
    controller.recoverMetadata((_, _, _, _) -> {}, plannedTopology);
    log.applyCommands(controller);
  }

  /** Applies a step as if a leader of release 0.3.0 had proposed it. */
  void applyOldStep(CatalogStep.Action action, Integer... ids) {
    controller.apply(
        CatalogStep.COMMAND_TYPE,
        encodeValue(new CatalogStep(getMetadata().getVersion(), action, List.of(ids))),
        0,
        0);
  }

  /** Applies a request as if a leader of release 0.3.0 had admitted it. */
  void applyOldChange(FrameType type, Encodable body) {
    controller.apply(type.getCode(), encodeValue(body), 0, 0);
  }

  /** Lets every group report once, and the controller take its next step. */
  void runRound() {
    ClusterMetadata metadata = getMetadata();
    for (GroupMetadata group : metadata.getGroups()) {
      if (!silentGroupIds.contains(group.groupId())) {
        dispatchRequest(
            FrameType.SYNCHRONIZE_GROUP,
            createSynchronization(group.groupId(), metadata.getVersion()));
      }
    }
    pollController();
  }

  void runUntil(BooleanSupplier condition) {
    for (int round = 0; !condition.getAsBoolean(); round++) {
      assertThat(round).as("rounds until the condition holds").isLessThan(2000);
      runRound();
    }
  }

  void finishMoves() {
    runUntil(() -> describeGrowth().movingGroupIds().isEmpty());
  }

  GrowthStatus describeGrowth() {
    return dispatchRequest(FrameType.DESCRIBE_GROWTH, Encodable.EMPTY)
        .get()
        .orElseThrow()
        .decodeBody(GrowthStatus::decode);
  }

  MetadataUpdate synchronizeGroup(int groupId, long appliedVersion) {
    Supplier<Optional<RecordingConnection.Frame>> response =
        dispatchRequest(
            FrameType.SYNCHRONIZE_GROUP, createSynchronization(groupId, appliedVersion));
    pollController();
    return response.get().orElseThrow().decodeBody(MetadataUpdate::decode);
  }

  void createTopic(String name, int queueCount) {
    changeMetadata(
        FrameType.CREATE_TOPIC,
        new CreateTopicRequest(newOperationId(), name, queueCount, TopicConfig.DEFAULT));
  }

  void raiseQueueCount(String name, int queueCount) {
    changeMetadata(
        FrameType.RAISE_QUEUE_COUNT,
        new RaiseQueueCountRequest(newOperationId(), name, queueCount));
  }

  void addGroup(int groupId) {
    changeMetadata(
        FrameType.ADD_GROUP,
        new AddGroupRequest(
            newOperationId(),
            listNodes(groupId),
            List.of(newOperationId(), newOperationId(), newOperationId())));
  }

  long setGroupStatus(int groupId, GroupStatus status) {
    return changeMetadata(
        FrameType.SET_GROUP_STATUS, new SetGroupStatusRequest(newOperationId(), groupId, status));
  }

  void abandonGroup(int groupId) {
    changeMetadata(
        FrameType.ABANDON_GROUPS, new AbandonGroupsRequest(newOperationId(), List.of(groupId)));
  }

  long rebalanceGroups() {
    return changeMetadata(FrameType.REBALANCE, new RebalanceRequest(newOperationId()));
  }

  long changeMetadata(FrameType type, Encodable body) {
    return sendRequest(type, body, MetadataChangeResponse::decode).metadataVersion();
  }

  UUID newOperationId() {
    return new UUID(0, ++operationCount);
  }

  /** The groups report only if the response takes more than one poll. */
  <T> T sendRequest(FrameType type, Encodable body, Function<ByteBuf, T> decoder) {
    Supplier<Optional<RecordingConnection.Frame>> source = dispatchRequest(type, body);
    pollController();
    List<RecordingConnection.Frame> responses = new ArrayList<>();
    runUntil(() -> source.get().map(responses::add).isPresent());
    return responses.getFirst().decodeBody(decoder);
  }

  static ByteBuf encodeValue(Encodable value) {
    ByteBuf buffer = Unpooled.buffer();
    value.encode(buffer);
    return buffer;
  }

  private Supplier<Optional<RecordingConnection.Frame>> dispatchRequest(
      FrameType type, Encodable body) {
    RecordingConnection connection = new RecordingConnection();
    Request request = connection.newRequest(type);
    controller.dispatchRequest(request, encodeValue(body));
    return () -> connection.takeResponse(request);
  }

  private void pollController() {
    clock.advanceMs(100);
    controller.poll();
    controller.sendRequests(
        (nodeId, type, _, callback) -> {
          if (type == FrameType.DESCRIBE_LOAD) {
            callback.onResponse(encodeValue(loadSource.apply(nodeId / 3)));
          } else if (type == FrameType.RESERVE_QUEUES) {
            reservationHandler.accept(callback);
          }
        });
    log.applyCommands(controller);
  }

  private SynchronizeGroupRequest createSynchronization(int groupId, long appliedVersion) {
    List<MoveReport> moves =
        getMetadata().getShards().moves().stream()
            .filter(move -> move.sourceGroupId() == groupId && move.moveId() <= appliedVersion)
            .map(
                move ->
                    new MoveReport(
                        move.moveId(),
                        move.state() == ShardMove.State.CANCELLING
                                && sourceStage != MoveReport.Stage.HANDED_OVER
                            ? MoveReport.Stage.CANCELLED
                            : sourceStage))
            .toList();
    return new SynchronizeGroupRequest(
        new WatchMetadataRequest(CLUSTER_ID, appliedVersion, 0),
        new GroupReport(
            groupId,
            appliedVersion,
            List.of(),
            groupWaits,
            groupBudgetBytes,
            groupFormatVersion,
            moves,
            givenUpQueueCount,
            groupLayoutBytes,
            CheckRelayReport.EMPTY));
  }

  private static List<NodeMetadata> listNodes(int groupId) {
    return IntStream.range(3 * groupId, 3 * groupId + 3)
        .mapToObj(
            id -> new NodeMetadata(id, groupId, "node-" + id + ":7400", "node-" + id + ":7401"))
        .toList();
  }
}
