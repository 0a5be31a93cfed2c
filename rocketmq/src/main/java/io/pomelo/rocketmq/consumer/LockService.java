package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.consumer.HandoverQuery;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.rocketmq.cluster.BrokerDirectory;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocalQueue;
import io.pomelo.rocketmq.cluster.LocalTopic;
import io.pomelo.rocketmq.cluster.MessageQueue;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * Passes the queue locks of orderly consumers to the leader, which replicates them. A queue that
 * has replaced others is locked only once the group has finished those, which keeps each key in
 * order.
 */
final class LockService {
  private static final Duration HANDOVER_RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * A consumer that shuts down unlocks its queues, waits for the response, and only then commits
   * their offsets. Its locks are kept for this long, so that the successor starts at those offsets.
   */
  private static final Duration RELEASE_DELAY = Duration.ofMillis(400);

  private static final int MAX_REMEMBERED_HANDOVERS = 1 << 18;

  private record LockChange(String group, long holderId, int sequence, boolean release) {}

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final OffsetService offsets;

  /** Spares renewals the requests to the predecessors' leaders. */
  private final Set<GroupQueue> completeHandovers = new HashSet<>();

  private final Set<String> groupsAwaitingHandover = new HashSet<>();

  /** Lock requests wait for these instead of being refused. The futures never fail. */
  private final Map<GroupQueue, CompletableFuture<?>> delayedReleases = new HashMap<>();

  LockService(Gateway gateway, SessionRegistry sessions, OffsetService offsets) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.offsets = offsets;
  }

  void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(RequestCode.LOCK_BATCH_MQ, request -> changeLocks(request, false));
    dispatcher.registerHandler(RequestCode.UNLOCK_BATCH_MQ, request -> changeLocks(request, true));
  }

  private CompletableFuture<RemotingResponse> changeLocks(
      RemotingRequest request, boolean release) {
    JsonNode body = request.parseBody();
    String group = ConsumerData.checkGroupName(body.path("consumerGroup").asString(""));
    ClientSession session = sessions.getSession(request);
    boolean mayCommitAfterRelease =
        !request.getHeader().isOneWay() && !session.getClientId().isEmpty();
    session.identifyClient(body.path("clientId").asString(""), request.getHeader().version());
    LockChange change =
        new LockChange(group, session.getHolderId(), request.getHeader().opaque(), release);
    // A removed queue counts as locked, or its consumer would keep asking for it.
    List<MessageQueue> lockedQueues = new ArrayList<>();
    CompletableFuture<List<LocalQueue>> resolution =
        resolveQueues(body.path("mqSet"), lockedQueues);
    if (release) {
      return resolution
          .thenCompose(
              queues ->
                  mayCommitAfterRelease
                      ? scheduleRelease(change, queues)
                      : releaseLocks(change, queues))
          .thenApply(_ -> RemotingResponse.EMPTY);
    }
    return resolution
        .thenCompose(
            queues ->
                LeaderRequests.flatMapEach(
                    queues,
                    queue ->
                        awaitDelayedRelease(group, queue)
                            .thenCompose(_ -> checkHandover(group, queue))
                            .thenApply(
                                isComplete -> isComplete ? List.of(queue) : List.<LocalQueue>of())))
        .thenCompose(queues -> sendRequests(change, queues))
        .thenApply(
            granted -> {
              lockedQueues.addAll(granted);
              return RemotingResponse.ofJson(Map.of("lockOKMQSet", lockedQueues));
            });
  }

  /** Returns a future of the end of the releases that are delayed now. */
  CompletableFuture<Void> awaitDelayedReleases() {
    return CompletableFuture.allOf(
        delayedReleases.values().stream().distinct().toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> awaitDelayedRelease(String group, LocalQueue queue) {
    return Objects.requireNonNullElseGet(
        delayedReleases.get(new GroupQueue(group, queue)), CompletableFuture::allOf);
  }

  /** Returns a completed future. */
  private CompletableFuture<Void> scheduleRelease(LockChange change, List<LocalQueue> queues) {
    List<GroupQueue> keys =
        queues.stream().map(queue -> new GroupQueue(change.group(), queue)).toList();
    CompletableFuture<Void> release = new CompletableFuture<>();
    keys.forEach(key -> delayedReleases.put(key, release));
    gateway
        .getRuntime()
        .schedule(
            RELEASE_DELAY,
            () -> {
              var _ =
                  releaseLocks(change, queues)
                      .whenComplete(
                          (_, _) -> {
                            keys.forEach(key -> delayedReleases.remove(key, release));
                            release.complete(null);
                          });
            });
    return CompletableFuture.allOf();
  }

  /** The next holder must find the offsets that this one has reported. */
  private CompletableFuture<Void> releaseLocks(LockChange change, List<LocalQueue> queues) {
    return offsets
        .flushCommits(change.group())
        .thenCompose(_ -> sendRequests(change, queues))
        .thenAccept(
            released -> {
              if (!released.isEmpty()) {
                sessions.requestRebalance(change.group());
              }
            });
  }

  /** Omits unknown queues, so that a deleted topic does not end the client's other locks. */
  private CompletableFuture<List<LocalQueue>> resolveQueues(
      JsonNode queueSet, List<MessageQueue> removedQueues) {
    Map<String, Set<Integer>> numbersByTopic = new HashMap<>();
    for (JsonNode queue : queueSet) {
      numbersByTopic
          .computeIfAbsent(queue.path("topic").asString(""), _ -> new HashSet<>())
          .add(queue.path("queueId").asInt(-1));
    }
    return LeaderRequests.flatMapEach(
        List.copyOf(numbersByTopic.entrySet()),
        topic ->
            gateway
                .loadMetadataWithTopic(topic.getKey())
                .thenApply(
                    metadata ->
                        metadata.findTopic(topic.getKey()) == null
                            ? List.of()
                            : resolveNumbers(topic.getKey(), topic.getValue(), removedQueues)));
  }

  private List<LocalQueue> resolveNumbers(
      String topicName, Set<Integer> numbers, List<MessageQueue> removedQueues) {
    LocalTopic topic = gateway.getTopic(topicName);
    numbers.removeIf(number -> !topic.hasNumber(number));
    List<LocalQueue> queues = new ArrayList<>();
    for (int number : numbers) {
      LocalQueue queue = topic.findQueue(number);
      if (queue != null) {
        queues.add(queue);
      } else {
        removedQueues.add(
            new MessageQueue(
                topicName, BrokerDirectory.formatBrokerName(gateway.getGroupId()), number));
      }
    }
    return queues;
  }

  private CompletableFuture<Boolean> checkHandover(String group, LocalQueue queue) {
    GroupQueue key = new GroupQueue(group, queue);
    if (queue.topic().sealedRanges().isEmpty() || completeHandovers.contains(key)) {
      return CompletableFuture.completedFuture(true);
    }
    return HandoverQuery.isComplete(gateway.getCluster(), queue.topic(), queue.metadata(), group)
        .exceptionally(_ -> false)
        .thenApply(
            isComplete -> {
              if (completeHandovers.size() == MAX_REMEMBERED_HANDOVERS) {
                completeHandovers.clear();
              }
              if (isComplete) {
                completeHandovers.add(key);
              } else if (groupsAwaitingHandover.add(group)) {
                gateway
                    .getRuntime()
                    .schedule(
                        HANDOVER_RETRY_DELAY,
                        () -> {
                          groupsAwaitingHandover.remove(group);
                          sessions.requestRebalance(group);
                        });
              }
              return isComplete;
            });
  }

  private CompletableFuture<List<MessageQueue>> sendRequests(
      LockChange change, List<LocalQueue> queues) {
    if (change.release()) {
      // After a reset, which makes consumers release their queues, the predecessors come first
      // again.
      queues.forEach(queue -> completeHandovers.remove(new GroupQueue(change.group(), queue)));
    }
    return LeaderRequests.flatMapEach(
        LeaderRequests.partitionList(queues, LockQueuesRequest.MAX_QUEUES),
        part -> sendRequest(change, part));
  }

  private CompletableFuture<List<MessageQueue>> sendRequest(
      LockChange change, List<LocalQueue> queues) {
    long requiredMetadataVersion =
        queues.stream().mapToLong(queue -> queue.metadata().openedVersion()).max().orElseThrow();
    LockQueuesRequest request =
        new LockQueuesRequest(
            change.group(),
            requiredMetadataVersion,
            change.holderId(),
            change.sequence(),
            change.release(),
            queues.stream().map(LocalQueue::getQueueId).toList());
    return gateway
        .callLeader(new Call<>(FrameType.LOCK_QUEUES, request, LockQueuesResponse::decode))
        .thenApply(
            response -> {
              Set<Integer> queueIds = Set.copyOf(response.queueIds());
              return queues.stream()
                  .filter(queue -> queueIds.contains(queue.getQueueId()))
                  .map(LocalQueue::toMessageQueue)
                  .toList();
            });
  }
}
