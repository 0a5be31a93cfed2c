package io.pomelo.broker.move;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.Broker;
import io.pomelo.broker.BrokerEndpoint;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.broker.history.PageReader;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.LeaveGroupRequest;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.SealedLayout;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.move.MoveReport;
import io.pomelo.protocol.move.ReadShardRequest;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.raft.machine.LocalReplicatedLog;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.object.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Three broker groups of one replica each, with a scripted controller and network. Time passes only
 * in {@link #runStep}, so a test can stop a group between any two steps of a move.
 */
final class MoveCluster implements AutoCloseable {
  static final int GROUP_COUNT = 3;
  static final String TOPIC = "orders";

  private static final int MAX_STEPS = 200_000;

  /** A visible message, as a consumer would receive it. */
  record Delivery(
      int queueIndex, long offset, GlobalRecordId id, String key, String body, long dueMs) {}

  /** A request between two groups. */
  record Call(
      int senderId,
      int receiverId,
      FrameType type,
      ByteBuf body,
      NodeRequestSender.Callback callback) {}

  private record OpenCall(Call call, RecordingConnection connection, Request request) {}

  final List<BrokerFixture> groups = new ArrayList<>();

  /** Every request that was sent, for tests that repeat one. */
  final List<Call> sentCalls = new ArrayList<>();

  /** Selects the requests that never arrive. */
  Predicate<Call> isRequestLost = _ -> false;

  /** Selects the requests whose response never arrives. */
  Predicate<Call> isResponseLost = _ -> false;

  boolean isControllerDown;

  private final List<Call> unsentCalls = new ArrayList<>();
  private final List<OpenCall> openCalls = new ArrayList<>();
  private final int[] nextQueueIds = new int[GROUP_COUNT];
  private final long[] proposedVersions = new long[GROUP_COUNT];
  private ClusterMetadata published;
  private int nextTopicId;
  private long stepCount;

  /** Creates the topic in group 0, with a subscription that consumes nothing. */
  MoveCluster(int queueCount, BrokerOptions options) {
    this(queueCount, options, /* hasShards= */ true);
  }

  /** Without shards, the metadata is that of release 0.3, and {@link #sealQueues} changes it. */
  MoveCluster(int queueCount, BrokerOptions options, boolean hasShards) {
    this(queueCount, options, hasShards, null);
  }

  /** With {@code objectStore}, the history of a moved queue stays in its source. */
  MoveCluster(
      int queueCount, BrokerOptions options, boolean hasShards, @Nullable ObjectStore objectStore) {
    published =
        ClusterMetadata.createInitial(
            new UUID(1, 1),
            IntStream.range(0, GROUP_COUNT)
                .mapToObj(
                    id ->
                        new NodeMetadata(
                            id, id, "127.0.0.1:" + (7400 + 2 * id), "127.0.0.1:" + (7401 + 2 * id)))
                .toList(),
            List.of(0));
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      groups.add(
          new BrokerFixture(options, groupId, published, FormatVersion.CURRENT, objectStore));
    }
    if (hasShards) {
      enableShards();
    }
    createTopic(TOPIC, queueCount, 0);
    synchronizeMetadata();
    TestMember member = TestMember.joinGroup(groups.getFirst(), "billing", 1, getTopic());
    groups
        .getFirst()
        .executeRequest(
            member.connection,
            FrameType.LEAVE_GROUP,
            new LeaveGroupRequest(member.getMembershipId()));
  }

  MoveCluster(int queueCount) {
    this(queueCount, BrokerFixture.DEFAULT_OPTIONS);
  }

  Broker getBroker(int groupId) {
    return groups.get(groupId).getBroker();
  }

  long getWallTimeMs() {
    return groups.getFirst().getWallTimeMs();
  }

  ShardTable getShards() {
    return published.getShards();
  }

  /** Returns the topic, with every handover that a source has decided. */
  TopicMetadata getTopic() {
    ClusterMetadata metadata = published;
    for (BrokerFixture group : groups) {
      metadata = metadata.applyMoves(group.getBroker().getMetadata().getAppliedMoveIds());
    }
    return metadata.getTopic(TOPIC);
  }

  int getOwnerId(String key) {
    return getTopic().routeKey(KeyHash.hashKey(key.getBytes(UTF_8))).groupId();
  }

  /** Creates a topic whose queues are in shard {@code shardId}. */
  void createTopic(String name, int queueCount, int shardId) {
    int groupId = getShards().isEnabled() ? getShards().getShard(shardId).groupId() : shardId;
    QueueRange range =
        new QueueRange(groupId, allocateIds(groupId, queueCount), queueCount, HashRange.ALL)
            .withShardId(shardId);
    published = published.createTopic(nextTopicId++, name, TopicConfig.DEFAULT, List.of(range));
    // The editor adds the mappings of pending moves.
    if (getShards().findMoveOfShard(shardId) != null) {
      TopicMetadata topic = published.getTopic(name);
      published = published.deleteTopic(name);
      editLayout(
          editor ->
              editor.createTopic(
                  topic.topicId(), name, topic.config(), topic.queueRanges(), this::allocateIds));
    }
  }

  void alterTopic(TopicConfig config) {
    alterTopic(TOPIC, config);
  }

  void alterTopic(String name, TopicConfig config) {
    published = published.alterTopic(name, config);
    synchronizeMetadata();
  }

  TopicMetadata getPublishedTopic(String name) {
    return published.getTopic(name);
  }

  /** Acknowledges all messages of a topic whose queues are in one group. */
  void acknowledgeMessages(String name) {
    acknowledgeMessages(name, 0);
  }

  /** Like the other overload, but for the last {@code lagCount} messages of each queue. */
  void acknowledgeMessages(String name, int lagCount) {
    TopicMetadata topic = getPublishedTopic(name);
    acknowledgeMessages(topic, topic.listQueues().getFirst().groupId(), lagCount);
  }

  /** Like the other overloads, for the topic's queues in group {@code groupId}. */
  void acknowledgeMessages(TopicMetadata topic, int groupId, int lagCount) {
    BrokerFixture group = groups.get(groupId);
    TestMember member = TestMember.joinGroup(group, "billing", 1, topic);
    for (int queueId : member.getQueueIds()) {
      long endOffset = group.getBroker().getQueues().getIndexStore().getEndOffset(queueId);
      member.commitProgress(queueId, Math.max(0, endOffset - lagCount));
    }
    member.leaveGroup();
  }

  void deleteTopic(String name) {
    published = published.deleteTopic(name);
  }

  /**
   * Splits the topic's queue at {@code hash}, and returns a new shard with the rest of its old one.
   */
  int detachHashesFrom(long hash) {
    int shardId = getTopic().routeKey(hash << Integer.SIZE).shardId();
    editLayout(
        editor ->
            editor
                .splitQueues(TOPIC, new TreeSet<>(List.of(hash)), this::allocateIds)
                .detachQueues(TOPIC, shardId, new HashRange(hash, HashRange.ALL.end())));
    return getShards().nextShardId() - 1;
  }

  /** Seals all open queues, and divides the hashes among successors in {@code groupIds}. */
  void sealQueues(int queuesPerGroup, int... groupIds) {
    TopicMetadata topic = getTopic();
    List<QueueRange> successors =
        IntStream.range(0, groupIds.length)
            .mapToObj(
                index ->
                    new QueueRange(
                        groupIds[index],
                        allocateIds(groupIds[index], queuesPerGroup),
                        queuesPerGroup,
                        HashRange.ALL.getPart(index, groupIds.length)))
            .toList();
    published =
        published.changeLayouts(
            List.of(
                topic.createLayoutChange(
                    published.getVersion() + 1, topic.queueRanges(), successors)));
    synchronizeMetadata();
    runUntil(
        "the successors have the subscriptions",
        () ->
            groups.stream()
                .noneMatch(group -> group.getBroker().getQueues().getSeals().hasInheritances()));
  }

  void enableShards() {
    editLayout(LayoutEditor::enableShards);
  }

  void splitSealedQueues() {
    editLayout(editor -> editor.splitSealedQueues(TOPIC, this::allocateIds));
  }

  /** Begins to gather the first misplaced sealed range, and others that take the same way. */
  void beginGather() {
    TopicMetadata topic = getTopic();
    QueueRange range = SealedLayout.listMisplacedRanges(topic).getFirst();
    editLayout(
        editor ->
            editor.beginGather(
                SealedLayout.getSuccessor(topic, range).shardId(),
                range.groupId(),
                this::allocateIds));
  }

  /** Finishes the running gather, and runs those that remain. */
  void gatherQueues() {
    awaitMoves();
    while (!SealedLayout.isGathered(getTopic())) {
      beginGather();
      awaitMoves();
    }
  }

  /** Gathers the sealed queues, and removes them once their groups have merged them. */
  void convertQueues() {
    gatherQueues();
    runUntil(
        "all sealed queues are merged",
        () ->
            getTopic().sealedRanges().stream()
                .allMatch(
                    range ->
                        getBroker(range.groupId())
                            .createReport()
                            .finishedQueueIds()
                            .contains(range.firstQueueId())));
    published = published.removeSealedRanges(_ -> true);
    synchronizeMetadata();
  }

  long beginMove(int shardId, int targetGroupId) {
    editLayout(editor -> editor.beginMove(shardId, targetGroupId, this::allocateIds));
    return published.getVersion();
  }

  void cancelMove(long moveId) {
    editLayout(editor -> editor.cancelMove(moveId));
  }

  void moveShard(int shardId, int targetGroupId) {
    beginMove(shardId, targetGroupId);
    awaitMoves();
    assertThat(getShards().getShard(shardId).groupId()).isEqualTo(targetGroupId);
  }

  void awaitMoves() {
    runUntil("all moves have ended", () -> getShards().moves().isEmpty());
    synchronizeMetadata();
  }

  void synchronizeMetadata() {
    runUntil(
        "all groups have the metadata",
        () ->
            groups.stream()
                .allMatch(
                    group ->
                        group.getBroker().getMetadata().getVersion() == published.getVersion()));
  }

  /** Returns whether a source has just received a request that lets it freeze. */
  boolean isFreezing() {
    return openCalls.stream()
        .map(OpenCall::call)
        .anyMatch(
            call ->
                call.type() == FrameType.READ_SHARD
                    && ReadShardRequest.decode(call.body().duplicate()).mayFreeze());
  }

  /** Returns what the target of the only move reports. */
  String getWaitCause(int targetGroupId) {
    return getBroker(targetGroupId).createReport().moves().stream()
        .map(MoveReport::waitCause)
        .collect(Collectors.joining());
  }

  /** Polls, applies or passes messages, in turn. Each third step takes a millisecond. */
  void runStep() {
    switch ((int) (stepCount++ % 3)) {
      case 0 -> {
        runController();
        IntStream.range(0, GROUP_COUNT).forEach(this::pollGroup);
      }
      case 1 ->
          groups.forEach(
              group -> {
                group.log.applyCommands(group.getBroker());
                group.executors.runAll();
              });
      default -> {
        passMessages();
        advanceClocksMs(1);
      }
    }
  }

  void runUntil(String description, BooleanSupplier condition) {
    for (int step = 0; !condition.getAsBoolean(); step++) {
      if (step == MAX_STEPS) {
        throw new AssertionError(
            "timed out until "
                + description
                + ": "
                + groups.stream().map(group -> group.getBroker().createReport().moves()).toList());
      }
      runStep();
    }
  }

  void runForMs(long durationMs) {
    long endMs = getWallTimeMs() + durationMs;
    while (getWallTimeMs() < endMs) {
      runStep();
    }
  }

  void advanceClocksMs(long durationMs) {
    groups.forEach(group -> group.clock.advanceMs(durationMs));
  }

  /** Replaces a group's leader by one that starts from the last checkpoint. */
  void restartGroup(int groupId, boolean losesUnappliedCommands) {
    BrokerFixture group = groups.get(groupId);
    if (losesUnappliedCommands) {
      group.log.truncateUnapplied();
    }
    unsentCalls.removeIf(call -> call.senderId() == groupId);
    openCalls.removeIf(open -> open.call().senderId() == groupId);
    openCalls.stream()
        .filter(open -> open.call().receiverId() == groupId)
        .forEach(open -> open.connection().close());
    proposedVersions[groupId] = 0;
    group.restart();
  }

  /** Restarts a group as after the restore of a backup that ends at {@code position}. */
  void restoreGroup(int groupId, long position) {
    LocalReplicatedLog log = groups.get(groupId).log;
    log.rewindTo(position);
    log.setRestoreGeneration(log.getRestoreGeneration() + 1);
    restartGroup(groupId, /* losesUnappliedCommands= */ true);
  }

  void awaitConfirmations() {
    runUntil(
        "all groups serve",
        () ->
            groups.stream()
                .noneMatch(group -> group.getBroker().getQueues().getConfirmation().isPending()));
  }

  /** Sends an earlier request again, as a network that has delayed it would. */
  void repeatCall(Call call) {
    unsentCalls.add(
        new Call(
            call.senderId(),
            call.receiverId(),
            call.type(),
            call.body(),
            NodeRequestSender.IGNORE_OUTCOME));
  }

  /** Returns a client's view of a group. The whole cluster runs until a request is answered. */
  BrokerEndpoint getEndpoint(int groupId) {
    return new BrokerEndpoint() {
      @Override
      public RecordingConnection.Frame executeRequest(
          RecordingConnection connection, FrameType type, Encodable body) {
        Request request = groups.get(groupId).sendRequest(connection, type, body);
        List<RecordingConnection.Frame> responses = new ArrayList<>();
        runUntil(
            type + " is answered",
            () -> responses.addAll(connection.takeResponse(request).stream().toList()));
        return responses.getFirst();
      }

      @Override
      public long getWallTimeMs() {
        return MoveCluster.this.getWallTimeMs();
      }
    };
  }

  /** Reads every queue of the topic from its owner, by generation. No move may be undecided. */
  List<Delivery> readDeliveries() {
    return readDeliveries(getTopic());
  }

  List<Delivery> readDeliveries(TopicMetadata topic) {
    List<Delivery> deliveries = new ArrayList<>();
    List<QueueMetadata> queues = new ArrayList<>(topic.listQueues());
    queues.sort(
        Comparator.comparingLong(
            queue -> queue.isSealed() ? queue.openedVersion() : Long.MAX_VALUE));
    for (QueueMetadata queue : queues) {
      QueueIndexStore index = getBroker(queue.groupId()).getQueues().getIndexStore();
      long endOffset = index.getEndOffset(queue.queueId());
      for (long offset = index.getStartOffset(queue.queueId()); offset < endOffset; ) {
        MessagePage page = readPage(queue, new OffsetRange(offset, endOffset));
        ByteBuf records = page.messages();
        page.visitMessages(
            (messageOffset, i) ->
                deliveries.add(
                    new Delivery(
                        queue.index(),
                        messageOffset,
                        Objects.requireNonNull(RecordOrigin.findOrigin(records, i)).toGlobalId(),
                        MessageRecord.getKey(records, i),
                        new String(MessageRecord.getBody(records, i), UTF_8),
                        MessageRecord.getDeliverAtMs(records, i))));
        offset = page.endOffset();
      }
    }
    return deliveries;
  }

  boolean hasRecord(GlobalRecordId id) {
    BrokerFixture group = groups.get(id.groupId());
    return group.toPosition(id.recordId()) >= group.storage.getStartPosition();
  }

  List<String> readBodies() {
    return readDeliveries().stream().map(Delivery::body).toList();
  }

  @Override
  public void close() {
    groups.forEach(BrokerFixture::close);
  }

  private MessagePage readPage(QueueMetadata queue, OffsetRange range) {
    CompletableFuture<MessagePage> result = new CompletableFuture<>();
    getBroker(queue.groupId())
        .getHistory()
        .getReader()
        .readPage(
            queue.queueId(),
            range,
            queue.queueId(),
            1 << 20,
            new PageReader.Callback() {
              @Override
              public void onPage(MessagePage page) {
                result.complete(page);
              }

              @Override
              public void onFailure(IOException failure) {
                result.completeExceptionally(failure);
              }
            });
    runUntil("a page is read", result::isDone);
    return result.join();
  }

  private int allocateIds(int groupId, int queueCount) {
    nextQueueIds[groupId] += queueCount;
    return nextQueueIds[groupId] - queueCount;
  }

  private void editLayout(Consumer<LayoutEditor> edit) {
    LayoutEditor editor = new LayoutEditor(published);
    edit.accept(editor);
    published = editor.build();
  }

  private void runController() {
    if (isControllerDown) {
      return;
    }
    for (BrokerFixture group : groups) {
      if (group.getBroker().getMetadata().getVersion() == published.getVersion()) {
        group.getBroker().getQueues().getConfirmation().proposeConfirmation();
      }
    }
    for (ShardMove move : getShards().moves()) {
      MoveReport.Stage sourceStage = findStage(move.sourceGroupId(), move);
      MoveReport.Stage targetStage = findStage(move.targetGroupId(), move);
      if (move.isPending() && sourceStage == MoveReport.Stage.HANDED_OVER) {
        editLayout(editor -> editor.publishHandover(move.moveId()));
      } else if (sourceStage == MoveReport.Stage.CANCELLED
          || (!move.isPending() && targetStage == MoveReport.Stage.ACTIVE)) {
        editLayout(editor -> editor.endMove(move.moveId()));
      }
    }
    // An update takes longer than a response, as it does through a controller.
    for (int groupId = 0; groupId < GROUP_COUNT && stepCount % 10 == 1; groupId++) {
      long version = getBroker(groupId).getMetadata().getVersion();
      if (version < published.getVersion() && version >= proposedVersions[groupId]) {
        long endPosition = groups.get(groupId).log.getEndPosition();
        getBroker(groupId).proposeMetadataUpdate(published.getUpdateSince(version));
        if (groups.get(groupId).log.getEndPosition() > endPosition) {
          proposedVersions[groupId] = published.getVersion();
        }
      }
    }
  }

  private MoveReport.@Nullable Stage findStage(int groupId, ShardMove move) {
    return getBroker(groupId).createReport().moves().stream()
        .filter(report -> report.moveId() == move.moveId())
        .map(MoveReport::stage)
        .findFirst()
        .orElse(null);
  }

  private void pollGroup(int groupId) {
    NodeRequestSender sender =
        (nodeId, type, body, callback) -> {
          ByteBuf bytes = Unpooled.buffer();
          body.encode(bytes);
          unsentCalls.add(new Call(groupId, nodeId, type, bytes, callback));
          sentCalls.add(unsentCalls.getLast());
        };
    getBroker(groupId).getPeers().setSender(sender);
    getBroker(groupId).poll();
    getBroker(groupId).getMigration().sendRequests(sender);
  }

  private void passMessages() {
    for (OpenCall open : List.copyOf(openCalls)) {
      RecordingConnection.Frame response =
          open.connection().takeResponse(open.request()).orElse(null);
      NodeRequestSender.Callback callback =
          isResponseLost.test(open.call())
              ? NodeRequestSender.IGNORE_OUTCOME
              : open.call().callback();
      if (!open.connection().isOpen()) {
        callback.onFailure(
            ErrorCode.CONNECTION_FAILED,
            new ErrorResponse(ErrorResponse.NO_LEADER, "the node has stopped"));
      } else if (response == null) {
        continue;
      } else if (response.errorCode() == ErrorCode.NONE) {
        callback.onResponse(response.body());
      } else {
        callback.onFailure(response.errorCode(), ErrorResponse.decode(response.body()));
      }
      openCalls.removeIf(other -> other.request().equals(open.request()));
    }
    List<Call> calls = List.copyOf(unsentCalls);
    unsentCalls.clear();
    for (Call call : calls) {
      if (!isRequestLost.test(call)) {
        RecordingConnection connection = new RecordingConnection();
        openCalls.add(
            new OpenCall(
                call,
                connection,
                groups
                    .get(call.receiverId())
                    .sendRequest(
                        connection,
                        call.type(),
                        target -> target.writeBytes(call.body().duplicate()))));
      }
    }
  }
}
