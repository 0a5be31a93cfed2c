package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.consumer.source.HandoverQuery;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.LocalTopic;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest.Handover;
import io.pomelo.protocol.consumer.LockQueuesRequest.Successor;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.rocketmq.remoting.RemotingHeader;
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
 * has replaced others is locked only once the group has finished those, apart from the keys that
 * {@link HandoverGate} stops. That keeps each key in order.
 */
final class LockService {
  private static final Duration HANDOVER_RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * A consumer that shuts down unlocks its queues, waits for the response, and only then commits
   * their offsets. Its locks are kept for this long, so that the successor starts at those offsets.
   */
  private static final Duration RELEASE_DELAY = Duration.ofMillis(400);

  /** The time in which a consumer unregisters after its locks' delayed release. */
  private static final Duration SHUTDOWN_DELAY = Duration.ofSeconds(1);

  private static final int MAX_REMEMBERED_HANDOVERS = 1 << 18;

  private record LockChange(
      ClientSession session,
      String group,
      long holderId,
      int sequence,
      boolean release,
      boolean isFinal,
      long precedingPosition) {}

  private record CheckedQueue(LocalQueue queue, Handover handover) {}

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final OffsetService offsets;
  private final LockAdmission admission;

  /** Stands in for the replicated completions below format version 3. */
  private final Set<GroupQueue> completeHandovers = new HashSet<>();

  private final Set<String> groupsAwaitingHandover = new HashSet<>();

  /** Lock requests wait for these instead of being refused. The futures never fail. */
  private final Map<GroupQueue, CompletableFuture<?>> delayedReleases = new HashMap<>();

  LockService(Gateway gateway, SessionRegistry sessions, OffsetService offsets) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.offsets = offsets;
    admission = new LockAdmission(gateway, offsets.getTracker());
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
            session.getPrecedingLockPosition());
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
                return mayCommitAfterRelease
                    ? scheduleRelease(change, queues, consumer != null)
                    : releaseLocks(change, queues).thenAccept(_ -> {});
              })
          .thenApply(_ -> RemotingResponse.EMPTY);
    }
    return resolution
        .thenCompose(
            queues -> {
              // A broadcast consumer excludes nobody, and never commits.
              if (consumer != null && !consumer.isClustering()) {
                return CompletableFuture.completedFuture(queues);
              }
              boolean mayBroadcast =
                  consumer == null && request.getHeader().version() < RemotingHeader.VERSION_5_0_0;
              return LeaderRequests.flatMapEach(
                      queues,
                      queue ->
                          offsets
                              .getTracker()
                              .admitLock(session, group, queue)
                              .thenCompose(
                                  isAdmitted ->
                                      isAdmitted
                                          ? selectLockableQueue(group, queue, mayBroadcast)
                                          : CompletableFuture.completedFuture(
                                              List.<LocalQueue>of())))
                  .thenCompose(lockable -> admission.filterPredecessors(session, group, lockable))
                  .thenCompose(lockable -> sendRequests(change, lockable));
            })
        .thenApply(
            granted -> {
              for (LocalQueue queue : granted) {
                offsets.getTracker().recordLock(session, group, queue);
                lockedQueues.add(queue.toMessageQueue());
              }
              return RemotingResponse.ofJson(Map.of("lockOKMQSet", lockedQueues));
            });
  }

  /**
   * Returns {@code queue} once its delayed release has ended. A lock creates a subscription, so a
   * client that {@code mayBroadcast} gets no queue in which its group has no offset.
   */
  private CompletableFuture<List<LocalQueue>> selectLockableQueue(
      String group, LocalQueue queue, boolean mayBroadcast) {
    CompletableFuture<?> release = awaitDelayedRelease(group, queue);
    if (!mayBroadcast) {
      return release.thenApply(_ -> List.of(queue));
    }
    return release
        .thenCompose(_ -> gateway.readOffsets(queue, group))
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
                  0),
              queues);
    }
  }

  /** Returns the count of released locks. The next holder must find this one's offsets. */
  private CompletableFuture<Integer> releaseLocks(LockChange change, List<LocalQueue> queues) {
    return offsets
        .flushCommits(change.group())
        .thenCompose(_ -> sendRequests(change, queues))
        .thenApply(
            released -> {
              if (!released.isEmpty()) {
                sessions.requestRebalance(change.group());
              }
              return released.size();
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

  private CompletableFuture<List<LocalQueue>> sendRequests(
      LockChange change, List<LocalQueue> queues) {
    if (change.release()) {
      // After a reset, which makes consumers release their queues, the predecessors come first
      // again.
      queues.forEach(queue -> completeHandovers.remove(new GroupQueue(change.group(), queue)));
    }
    return LeaderRequests.flatMapEach(
        LeaderRequests.partitionList(queues, LockQueuesRequest.MAX_QUEUES),
        part ->
            sendRequest(
                    change,
                    part.stream()
                        .map(queue -> new CheckedQueue(queue, Handover.UNCHECKED))
                        .toList(),
                    0)
                .thenCompose(response -> lockRefusedSuccessors(change, part, response)));
  }

  /**
   * Returns the changed {@code queues}, after it has checked the successors that {@code first}
   * omits.
   */
  private CompletableFuture<List<LocalQueue>> lockRefusedSuccessors(
      LockChange change, List<LocalQueue> queues, LockQueuesResponse first) {
    Set<Integer> changedIds = new HashSet<>(first.queueIds());
    long version = first.subscriptionVersion();
    return LeaderRequests.flatMapEach(
            queues.stream()
                .filter(
                    queue ->
                        needsHandover(change, queue) && !changedIds.contains(queue.getQueueId()))
                .toList(),
            queue ->
                checkHandover(change.group(), queue, version == LockQueuesResponse.NO_VERSION)
                    .thenApply(
                        handover ->
                            handover == Handover.UNCHECKED
                                ? List.<CheckedQueue>of()
                                : List.of(new CheckedQueue(queue, handover))))
        .thenCompose(checked -> omitOutdatedSuccessors(change, checked))
        .thenCompose(
            checked ->
                checked.isEmpty()
                    ? CompletableFuture.allOf()
                    : sendRequest(change, checked, version)
                        .thenAccept(second -> changedIds.addAll(second.queueIds())))
        .thenApply(
            _ -> {
              if (queues.stream()
                  .anyMatch(
                      queue ->
                          !changedIds.contains(queue.getQueueId())
                              && needsHandover(change, queue))) {
                scheduleRebalance(change.group());
              }
              return queues.stream()
                  .filter(queue -> changedIds.contains(queue.getQueueId()))
                  .toList();
            });
  }

  private CompletableFuture<List<CheckedQueue>> omitOutdatedSuccessors(
      LockChange change, List<CheckedQueue> successors) {
    return admission
        .discardOutdatedBuffers(
            change.session(), change.group(), successors.stream().map(CheckedQueue::queue).toList())
        .thenApply(
            refusedIds ->
                successors.stream()
                    .filter(checked -> !refusedIds.contains(checked.queue().getQueueId()))
                    .toList());
  }

  private static boolean needsHandover(LockChange change, LocalQueue queue) {
    return !change.release() && HandoverGate.hasPredecessors(queue);
  }

  private CompletableFuture<Handover> checkHandover(
      String group, LocalQueue queue, boolean isBelowVersion3) {
    GroupQueue key = new GroupQueue(group, queue);
    if (isBelowVersion3 && completeHandovers.contains(key)) {
      return CompletableFuture.completedFuture(Handover.COMPLETE);
    }
    return HandoverQuery.readStates(gateway.getCluster(), queue.topic(), queue.metadata(), group)
        .thenApply(LockService::classifyHandover)
        .exceptionally(_ -> Handover.UNCHECKED)
        .thenApply(handover -> isBelowVersion3 ? rememberCompletion(key, handover) : handover);
  }

  /** A node of an earlier release stops no pull, so only a complete handover allows a lock. */
  private Handover rememberCompletion(GroupQueue key, Handover handover) {
    if (handover != Handover.COMPLETE) {
      return Handover.UNCHECKED;
    }
    if (completeHandovers.size() == MAX_REMEMBERED_HANDOVERS) {
      completeHandovers.clear();
    }
    completeHandovers.add(key);
    return handover;
  }

  private static Handover classifyHandover(List<HandoverState> states) {
    if (states.stream().anyMatch(HandoverState::hasBacklog)) {
      return Handover.UNCHECKED;
    }
    if (states.stream().anyMatch(state -> !state.unacknowledgedKeys().isEmpty())) {
      return Handover.PENDING_KEYS;
    }
    return states.stream().allMatch(HandoverState::isComplete)
        ? Handover.COMPLETE
        : Handover.HELD_KEYS;
  }

  private void scheduleRebalance(String group) {
    if (groupsAwaitingHandover.add(group)) {
      gateway
          .getRuntime()
          .schedule(
              HANDOVER_RETRY_DELAY,
              () -> {
                groupsAwaitingHandover.remove(group);
                sessions.requestRebalance(group);
              });
    }
  }

  private CompletableFuture<LockQueuesResponse> sendRequest(
      LockChange change, List<CheckedQueue> queues, long subscriptionVersion) {
    List<Integer> queueIds = new ArrayList<>();
    List<Successor> successors = new ArrayList<>();
    long requiredMetadataVersion = 0;
    for (CheckedQueue checked : queues) {
      LocalQueue queue = checked.queue();
      requiredMetadataVersion = Math.max(requiredMetadataVersion, queue.metadata().openedVersion());
      if (needsHandover(change, queue) && subscriptionVersion != LockQueuesResponse.NO_VERSION) {
        successors.add(new Successor(queue.getQueueId(), checked.handover()));
      } else {
        queueIds.add(queue.getQueueId());
      }
    }
    LockQueuesRequest request =
        new LockQueuesRequest(
            change.group(),
            requiredMetadataVersion,
            change.holderId(),
            change.sequence(),
            change.release(),
            queueIds,
            successors,
            subscriptionVersion,
            change.isFinal(),
            change.precedingPosition());
    return gateway
        .callLeader(new Call<>(FrameType.LOCK_QUEUES, request, LockQueuesResponse::decode))
        .thenApply(
            response -> {
              if (!change.release() && !response.queueIds().isEmpty() && response.position() > 0) {
                confirmPosition(change.session(), response.position());
              }
              return response;
            });
  }

  /**
   * A restarted process counts its requests from 0, so their sequences do not order a release and a
   * renewal. Whatever follows the answer to a probe was sent after {@code position} was committed.
   */
  private static void confirmPosition(ClientSession session, long position) {
    var _ =
        session
            .getConnection()
            .sendProbe()
            .thenAccept(
                isAnswered -> {
                  if (isAnswered) {
                    session.raisePrecedingLockPosition(position);
                  }
                });
  }
}
