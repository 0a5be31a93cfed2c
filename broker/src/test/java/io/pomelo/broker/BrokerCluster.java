package io.pomelo.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.object.ObjectStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Broker groups of one {@link BrokerFixture} each, whose node ids are their group ids. The test
 * takes the controller's part, and publishes the metadata.
 */
public final class BrokerCluster implements AutoCloseable {
  private static final int POLL_INTERVAL_MS = 10;
  private static final long MAX_WAIT_MS = 120_000;

  private record Call(
      int groupId,
      Broker sender,
      RecordingConnection connection,
      Request request,
      NodeRequestSender.Callback callback) {}

  private final List<BrokerFixture> groups = new ArrayList<>();
  private final List<Runnable> unsentRequests = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final Set<Integer> unreachableGroupIds = new HashSet<>();
  private final int[] nextQueueIds;
  private ClusterMetadata metadata;
  private int nextTopicId;

  public BrokerCluster(int groupCount) {
    this(groupCount, BrokerFixture.DEFAULT_OPTIONS, FormatVersion.CURRENT);
  }

  public BrokerCluster(int groupCount, BrokerOptions options, int formatVersion) {
    this(groupCount, options, formatVersion, null);
  }

  public BrokerCluster(
      int groupCount, BrokerOptions options, int formatVersion, @Nullable ObjectStore objectStore) {
    nextQueueIds = new int[groupCount];
    metadata =
        ClusterMetadata.createInitial(
            new UUID(1, 1),
            IntStream.range(0, groupCount)
                .mapToObj(
                    id ->
                        new NodeMetadata(
                            id, id, "127.0.0.1:" + (7400 + id), "127.0.0.1:" + (7500 + id)))
                .toList(),
            List.of(0));
    for (int groupId = 0; groupId < groupCount; groupId++) {
      int senderId = groupId;
      BrokerFixture group =
          new BrokerFixture(options, groupId, metadata, formatVersion, objectStore);
      group.log.setNodeId(groupId);
      group.setSender(
          (nodeId, type, body, callback) -> sendRequest(senderId, nodeId, type, body, callback));
      groups.add(group);
    }
    if (formatVersion >= FormatVersion.V4) {
      changeLayout(LayoutEditor::enableShards);
    }
  }

  public BrokerFixture getGroup(int groupId) {
    return groups.get(groupId);
  }

  public List<BrokerFixture> listGroups() {
    return List.copyOf(groups);
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  public TopicMetadata getTopic(String name) {
    return metadata.getTopic(name);
  }

  /** Returns the queue that has {@code key} in the published metadata. */
  public QueueMetadata routeKey(String topicName, String key) {
    long routingHash = KeyHash.getRoutingHash(KeyHash.hashKey(key.getBytes(UTF_8)));
    return getTopic(topicName).listQueues().stream()
        .filter(queue -> queue.hashRange().contains(routingHash))
        .findFirst()
        .orElseThrow();
  }

  /** Requests from other groups to an unreachable one get no answer. */
  public void setReachable(int groupId, boolean isReachable) {
    if (isReachable) {
      unreachableGroupIds.remove(groupId);
    } else {
      unreachableGroupIds.add(groupId);
    }
  }

  /** Makes the next queues of a group start at {@code queueId}. */
  public void setNextQueueId(int groupId, int queueId) {
    nextQueueIds[groupId] = queueId;
  }

  /** Creates a topic with one queue, in group 0. */
  public TopicMetadata createTopic(String name, TopicConfig config) {
    publishMetadata(
        metadata.createTopic(
            nextTopicId++,
            name,
            config,
            List.of(new QueueRange(0, allocateIds(0, 1), 1, HashRange.ALL))));
    return getTopic(name);
  }

  /** Splits the queues of a topic, so that one starts at each of {@code routingHashes}. */
  public TopicMetadata splitQueues(String name, Long... routingHashes) {
    changeLayout(
        editor ->
            editor.splitQueues(name, new TreeSet<>(List.of(routingHashes)), this::allocateIds));
    return getTopic(name);
  }

  /** Splits the queues of a topic at the starts of {@code partCount} equal parts of all hashes. */
  public TopicMetadata splitEvenly(String name, int partCount) {
    return splitQueues(
        name,
        IntStream.range(1, partCount)
            .mapToObj(index -> HashRange.ALL.getPartStart(index, partCount))
            .toArray(Long[]::new));
  }

  /** Publishes a pending move of one queue, in a shard of its own, and returns the move's id. */
  public long beginMove(String name, QueueMetadata queue, int targetGroupId) {
    return beginMove(name, queue.hashRange(), targetGroupId);
  }

  /** As the other overload, for the queues of {@code hashes}, which are in one shard. */
  public long beginMove(String name, HashRange hashes, int targetGroupId) {
    int shardId = getTopic(name).routeKey(hashes.start() << Integer.SIZE).shardId();
    changeLayout(
        editor ->
            editor.beginMove(
                editor.detachQueues(name, shardId, hashes), targetGroupId, this::allocateIds));
    return metadata.getVersion();
  }

  /**
   * Waits until both groups have applied the decision of a move, publishes it and ends the move.
   */
  public void finishMove(long moveId) {
    advanceUntil(
        () ->
            groups.stream()
                    .filter(
                        group ->
                            group.getBroker().getMetadata().getAppliedMoveIds().contains(moveId))
                    .count()
                == 2);
    changeLayout(editor -> editor.publishHandover(moveId));
    changeLayout(editor -> editor.endMove(moveId));
  }

  /** Moves one queue, and returns it as it is in its new group. */
  public QueueMetadata moveQueue(String name, QueueMetadata queue, int targetGroupId) {
    finishMove(beginMove(name, queue, targetGroupId));
    return getTopic(name).listQueues().stream()
        .filter(moved -> moved.index() == queue.index())
        .findFirst()
        .orElseThrow();
  }

  /** Moves the queues of {@code hashes}, which are in one shard. */
  public void moveQueues(String name, HashRange hashes, int targetGroupId) {
    finishMove(beginMove(name, hashes, targetGroupId));
  }

  public void changeLayout(UnaryOperator<LayoutEditor> change) {
    publishMetadata(change.apply(new LayoutEditor(metadata)).build());
  }

  public void publishMetadata(ClusterMetadata next) {
    metadata = next;
    groups.forEach(group -> group.updateMetadata(next));
    runUntilIdle();
  }

  /** Like {@link BrokerFixture#executeRequest}, for a request that may wait for another group. */
  public RecordingConnection.Frame executeRequest(int groupId, FrameType type, Encodable body) {
    RecordingConnection connection = new RecordingConnection();
    Request request = getGroup(groupId).sendRequest(connection, type, body);
    List<RecordingConnection.Frame> responses = new ArrayList<>();
    advanceUntil(
        () -> {
          connection.takeResponse(request).ifPresent(responses::add);
          return !responses.isEmpty();
        });
    return responses.getFirst();
  }

  /**
   * Runs all groups, and passes their requests, until nothing is left to do at the current time.
   */
  public void runUntilIdle() {
    boolean hasProgressed;
    do {
      groups.forEach(BrokerFixture::runUntilIdle);
      List<Runnable> requests = List.copyOf(unsentRequests);
      unsentRequests.clear();
      requests.forEach(Runnable::run);
      hasProgressed = !requests.isEmpty();
      for (Call call : List.copyOf(calls)) {
        hasProgressed |= tryPassResponse(call);
      }
    } while (hasProgressed);
  }

  public void advanceMs(long durationMs) {
    for (long remainingMs = durationMs; remainingMs > 0; remainingMs -= POLL_INTERVAL_MS) {
      jumpMs(Math.min(remainingMs, POLL_INTERVAL_MS));
    }
  }

  /** Advances time in one step. */
  public void jumpMs(long durationMs) {
    groups.forEach(group -> group.clock.advanceMs(durationMs));
    runUntilIdle();
  }

  public void advanceUntil(BooleanSupplier condition) {
    runUntilIdle();
    for (long waitedMs = 0; !condition.getAsBoolean(); waitedMs += POLL_INTERVAL_MS) {
      if (waitedMs >= MAX_WAIT_MS) {
        throw new AssertionError("the condition is still false after " + MAX_WAIT_MS + " ms");
      }
      jumpMs(POLL_INTERVAL_MS);
    }
  }

  @Override
  public void close() {
    groups.forEach(BrokerFixture::close);
  }

  private int allocateIds(int groupId, int queueCount) {
    nextQueueIds[groupId] += queueCount;
    return nextQueueIds[groupId] - queueCount;
  }

  private void sendRequest(
      int senderId,
      int nodeId,
      FrameType type,
      Encodable body,
      NodeRequestSender.Callback callback) {
    Broker sender = getGroup(senderId).getBroker();
    unsentRequests.add(
        () -> {
          if (senderId == nodeId || !unreachableGroupIds.contains(nodeId)) {
            RecordingConnection connection = new RecordingConnection();
            Request request = getGroup(nodeId).sendRequest(connection, type, body);
            calls.add(new Call(senderId, sender, connection, request, callback));
          }
        });
  }

  private boolean tryPassResponse(Call call) {
    Optional<RecordingConnection.Frame> response = call.connection().takeResponse(call.request());
    if (response.isEmpty()) {
      return false;
    }
    calls.remove(call);
    RecordingConnection.Frame frame = response.get();
    if (!getGroup(call.groupId()).getBroker().equals(call.sender())) {
      return true;
    }
    if (frame.errorCode() == ErrorCode.NONE) {
      call.callback().onResponse(frame.body());
    } else {
      call.callback().onFailure(frame.errorCode(), ErrorResponse.decode(frame.body()));
    }
    return true;
  }
}
