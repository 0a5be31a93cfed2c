package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.LocalTopic;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.connector.cluster.OwnerRequests;
import io.pomelo.connector.cluster.OwnerRequests.Routed;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest.Handover;
import io.pomelo.protocol.consumer.LockQueuesRequest.Successor;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Passes the queue locks of orderly consumers to the leader, which replicates them. */
final class LockService {
  private static final Duration WITHHELD_RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * A consumer that shuts down unlocks its queues, waits for the response, and only then commits
   * their offsets. Its locks are kept for this long, so that the successor starts at those offsets.
   */
  private static final Duration RELEASE_DELAY = Duration.ofMillis(400);

  /** The time in which a consumer unregisters after its locks' delayed release. */
  private static final Duration SHUTDOWN_DELAY = Duration.ofSeconds(1);

  /** A client closes its connection, with all pulls on it, if a lock request takes 1 s. */
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(850);

  private record LockChange(
      ClientSession session,
      String group,
      long holderId,
      int sequence,
      boolean release,
      boolean isFinal,
      Map<Integer, Long> precedingPositions) {}

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final OffsetService offsets;

  private final Set<String> groupsAwaitingRetry = new HashSet<>();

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
        new LockChange(
            session,
            group,
            session.getHolderId(),
            request.getHeader().opaque(),
            release,
            false,
            session.getPrecedingLockPositions());
    // A removed queue counts as locked, or its consumer would keep asking for it.
    List<MessageQueue> lockedQueues = new ArrayList<>();
    CompletableFuture<List<LocalQueue>> resolution =
        resolveQueues(body.path("mqSet"), lockedQueues);
    ConsumerData consumer = session.findConsumer(group);
    if (release) {
      return resolution
          .thenCompose(
              queues -> {
                queues.forEach(queue -> offsets.getTracker().recordUnlock(session, group, queue));
                return LeaderRequests.runForEach(
                    partitionByOwner(queues),
                    owned ->
                        mayCommitAfterRelease
                            ? scheduleRelease(change, owned, consumer != null)
                            : releaseLocks(change, owned));
              })
          .thenApply(_ -> RemotingResponse.EMPTY);
    }
    boolean mayBroadcast =
        consumer == null && request.getHeader().version() < RemotingHeader.VERSION_5_0_0;
    return limitWait(
        group,
        resolution
            .thenCompose(
                queues ->
                    LeaderRequests.flatMapEach(
                        partitionByOwner(queues),
                        owned -> acquireLocks(change, owned, consumer, mayBroadcast)))
            .thenApply(
                granted -> {
                  granted.forEach(queue -> lockedQueues.add(queue.toMessageQueue()));
                  return RemotingResponse.ofJson(Map.of("lockOKMQSet", lockedQueues));
                }));
  }

  /**
   * After an error the client keeps its connection, and renews each lock by itself when it needs
   * it. A response without an unavailable owner's queues would stop their pulls for 20 s.
   */
  private CompletableFuture<RemotingResponse> limitWait(
      String group, CompletableFuture<RemotingResponse> locking) {
    CompletableFuture<RemotingResponse> response = locking.copy();
    gateway
        .getRuntime()
        .schedule(
            LOCK_TIMEOUT,
            () -> {
              if (response.complete(
                  RemotingResponse.ofError(
                      ResponseCode.SERVICE_NOT_AVAILABLE,
                      "a broker group has not confirmed its locks within %d ms"
                          .formatted(LOCK_TIMEOUT.toMillis())))) {
                var _ = locking.thenRun(() -> scheduleRebalance(group));
              }
            });
    return response;
  }

  private static List<List<LocalQueue>> partitionByOwner(List<LocalQueue> queues) {
    return List.copyOf(
        queues.stream().collect(Collectors.groupingBy(LocalQueue::getGroupId)).values());
  }

  /** Returns the {@code queues} whose locks are granted. */
  private CompletableFuture<List<LocalQueue>> acquireLocks(
      LockChange change,
      List<LocalQueue> queues,
      @Nullable ConsumerData consumer,
      boolean mayBroadcast) {
    OffsetTracker tracker = offsets.getTracker();
    // A broadcast consumer excludes nobody, and never commits.
    CompletableFuture<List<LocalQueue>> grant =
        consumer != null && !consumer.isClustering()
            ? CompletableFuture.completedFuture(
                queues.stream().filter(queue -> !WithheldQueues.mayBeWithheld(queue)).toList())
            : LeaderRequests.flatMapEach(
                    queues,
                    queue ->
                        // A queue that is still locked would be admitted without a check.
                        awaitDelayedRelease(change.group(), queue)
                            .thenCompose(
                                _ -> tracker.admitLock(change.session(), change.group(), queue))
                            .thenCompose(
                                isAdmitted ->
                                    isAdmitted
                                        ? selectLockableQueue(change.group(), queue, mayBroadcast)
                                        : CompletableFuture.completedFuture(List.<LocalQueue>of())))
                .thenCompose(lockable -> sendRequests(change, lockable));
    return grant.thenApply(
        granted -> {
          granted.forEach(queue -> tracker.recordLock(change.session(), change.group(), queue));
          return granted;
        });
  }

  /**
   * A lock creates a subscription, so a client that {@code mayBroadcast} gets no queue in which its
   * group has no offset.
   */
  private CompletableFuture<List<LocalQueue>> selectLockableQueue(
      String group, LocalQueue queue, boolean mayBroadcast) {
    if (!mayBroadcast) {
      return CompletableFuture.completedFuture(List.of(queue));
    }
    return gateway
        .readOffsets(queue, group)
        .thenApply(
            state ->
                state.subscribedAtMs() == 0
                        && state.offsets().watermark() == QueueDescription.NO_SUBSCRIPTION
                    ? List.of()
                    : List.of(queue));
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
  private CompletableFuture<Void> scheduleRelease(
      LockChange change, List<LocalQueue> queues, boolean isMember) {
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
                          (releasedCount, failure) -> {
                            if (isMember && failure == null && releasedCount < queues.size()) {
                              gateway
                                  .getRuntime()
                                  .schedule(
                                      SHUTDOWN_DELAY, () -> releaseAfterShutdown(change, queues));
                            }
                            keys.forEach(key -> delayedReleases.remove(key, release));
                            release.complete(null);
                          });
            });
    return CompletableFuture.allOf();
  }

  /**
   * Without {@link #confirmPosition} on its connection, a restarted process's release seems older
   * than the renewals of its previous run. A holder that has left the group has no later renewal.
   */
  private void releaseAfterShutdown(LockChange change, List<LocalQueue> queues) {
    if (sessions.listConsumers(change.group()).stream()
        .noneMatch(member -> member.getHolderId() == change.holderId())) {
      var _ =
          releaseLocks(
              new LockChange(
                  change.session(),
                  change.group(),
                  change.holderId(),
                  change.sequence(),
                  true,
                  true,
                  Map.of()),
              queues);
    }
  }

  /** Returns the count of released locks. The next holder must find this one's offsets. */
  private CompletableFuture<Integer> releaseLocks(LockChange change, List<LocalQueue> queues) {
    return offsets
        .flushCommits(change.group(), queues)
        .thenCompose(_ -> sendRequests(change, queues))
        .thenApply(
            released -> {
              if (!released.isEmpty()) {
                sessions.requestRebalance(change.group());
              }
              // The owner of a moved child learns of the release later.
              if (released.stream().anyMatch(queue -> hasMovedQueue(queue.topic()))) {
                scheduleRebalance(change.group());
              }
              return released.size();
            });
  }

  private static boolean hasMovedQueue(TopicMetadata topic) {
    return topic.queueRanges().stream().anyMatch(range -> range.groupId() != range.homeGroupId());
  }

  /** Omits unknown queues, so that a deleted topic does not end the client's other locks. */
  private CompletableFuture<List<LocalQueue>> resolveQueues(
      JsonNode queueSet, List<MessageQueue> removedQueues) {
    record BrokerTopic(String name, String brokerName) {}
    Map<BrokerTopic, Set<Integer>> numbersByTopic = new HashMap<>();
    for (JsonNode queue : queueSet) {
      numbersByTopic
          .computeIfAbsent(
              new BrokerTopic(
                  queue.path("topic").asString(""), queue.path("brokerName").asString("")),
              _ -> new HashSet<>())
          .add(queue.path("queueId").asInt(-1));
    }
    return LeaderRequests.flatMapEach(
        List.copyOf(numbersByTopic.keySet()),
        topic -> {
          Set<Integer> numbers = Objects.requireNonNull(numbersByTopic.get(topic));
          return gateway
              .loadMetadataWithTopic(topic.name())
              .thenCompose(
                  metadata ->
                      metadata.findTopic(topic.name()) == null
                          ? CompletableFuture.completedFuture(List.of())
                          : gateway
                              .loadTopic(topic.name(), topic.brokerName(), Collections.max(numbers))
                              .thenApply(found -> resolveNumbers(found, numbers, removedQueues)));
        });
  }

  private static List<LocalQueue> resolveNumbers(
      LocalTopic topic, Set<Integer> numbers, List<MessageQueue> removedQueues) {

    numbers.removeIf(number -> !topic.hasNumber(number));
    List<LocalQueue> queues = new ArrayList<>();
    for (int number : numbers) {
      LocalQueue queue = topic.findQueue(number);
      if (queue != null) {
        queues.add(queue);
      } else {
        removedQueues.add(
            new MessageQueue(
                topic.getMetadata().name(),
                BrokerNames.formatName(topic.getHomeGroupId()),
                number));
      }
    }
    return queues;
  }

  /** Returns the {@code queues} whose locks have changed. */
  private CompletableFuture<List<LocalQueue>> sendRequests(
      LockChange change, List<LocalQueue> queues) {
    return gateway
        .getOwners()
        .sendToOwners(
            queues,
            Function.identity(),
            (groupId, batch) ->
                LeaderRequests.flatMapEach(
                    LeaderRequests.partitionList(batch, LockQueuesRequest.MAX_QUEUES),
                    part -> sendRequest(change, groupId, part)))
        .thenApply(
            unchanged -> {
              if (unchanged.stream().anyMatch(queue -> mayBeWithheld(change, queue))) {
                scheduleRebalance(change.group());
              }
              Set<Long> unchangedIds =
                  unchanged.stream().map(LocalQueue::getStableId).collect(Collectors.toSet());
              return queues.stream()
                  .filter(queue -> !unchangedIds.contains(queue.getStableId()))
                  .toList();
            });
  }

  private static boolean mayBeWithheld(LockChange change, LocalQueue queue) {
    return !change.release() && WithheldQueues.mayBeWithheld(queue);
  }

  private void scheduleRebalance(String group) {
    if (groupsAwaitingRetry.add(group)) {
      gateway
          .getRuntime()
          .schedule(
              WITHHELD_RETRY_DELAY,
              () -> {
                groupsAwaitingRetry.remove(group);
                sessions.requestRebalance(group);
              });
    }
  }

  /** Returns the elements of {@code batch} whose locks have not changed. */
  private CompletableFuture<List<Routed<LocalQueue>>> sendRequest(
      LockChange change, int groupId, List<Routed<LocalQueue>> batch) {
    List<Integer> queueIds = new ArrayList<>();
    List<Successor> successors = new ArrayList<>();
    for (Routed<LocalQueue> routed : batch) {
      LocalQueue queue = routed.queue();
      if (mayBeWithheld(change, queue)) {
        successors.add(new Successor(queue.getQueueId(), Handover.UNCHECKED));
      } else {
        queueIds.add(queue.getQueueId());
      }
    }
    LockQueuesRequest request =
        new LockQueuesRequest(
            change.group(),
            OwnerRequests.findRequiredVersion(batch),
            change.holderId(),
            change.sequence(),
            change.release(),
            queueIds,
            successors,
            /* subscriptionVersion= */ 0,
            change.isFinal(),
            change.precedingPositions().getOrDefault(groupId, 0L));
    return gateway
        .callLeader(groupId, new Call<>(FrameType.LOCK_QUEUES, request, LockQueuesResponse::decode))
        .thenApply(
            response -> {
              if (!change.release() && !response.queueIds().isEmpty() && response.position() > 0) {
                confirmPosition(change.session(), groupId, response.position());
              }
              Set<Integer> changedIds = Set.copyOf(response.queueIds());
              return batch.stream()
                  .filter(routed -> !changedIds.contains(routed.queue().getQueueId()))
                  .toList();
            });
  }

  /**
   * A restarted process counts its requests from 0, so their sequences do not order a release and a
   * renewal. Whatever follows the answer to a probe was sent after {@code position} was committed.
   */
  private static void confirmPosition(ClientSession session, int groupId, long position) {
    var _ =
        session
            .getConnection()
            .sendProbe()
            .thenAccept(
                isAnswered -> {
                  if (isAnswered) {
                    session.raisePrecedingLockPosition(groupId, position);
                  }
                });
  }
}
