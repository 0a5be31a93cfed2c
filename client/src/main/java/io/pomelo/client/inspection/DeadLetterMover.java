package io.pomelo.client.inspection;

import static io.pomelo.client.DeadLetterAdmin.RESOLVING_GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.Producer;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.client.consumer.retry.FailureTopics;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.AddresseeState;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.UnconvertedQueues;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.AddressedCopy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves messages between one consumer group's subscriptions and its dead-letter topic. Each
 * operation stores its effect before it acknowledges its input, so an interruption can duplicate a
 * message but not lose one.
 */
final class DeadLetterMover {
  /** Bounds the bodies in memory while messages are copied. */
  private static final int COPY_BATCH_SIZE = 4;

  private static final Duration SUBSCRIPTION_POLL_INTERVAL = Duration.ofMillis(250);

  /** Consumers refresh their metadata every 10 s, and then find a new retry topic. */
  private static final int MAX_SUBSCRIPTION_POLLS = 60;

  private record QueueName(String topic, int index) {}

  private record Addressee(TopicMetadata topic, AddresseeState state) {}

  private final ClusterClient cluster;

  /** Replaced when a split or a move has overtaken it. */
  private volatile MetadataLookup view;

  private final Producer producer;
  private final String consumerGroup;
  private final LeaderRequests requests;
  private final ClusterMessageAdmin messages;

  DeadLetterMover(
      ClusterClient cluster, MetadataLookup view, Producer producer, String consumerGroup) {
    this.cluster = cluster;
    this.view = view;
    this.producer = producer;
    this.consumerGroup = consumerGroup;
    requests = new LeaderRequests(cluster);
    messages = new ClusterMessageAdmin(cluster, consumerGroup);
  }

  /** Returns the id of the new dead letter. */
  CompletableFuture<String> addDeadLetter(String messageId) {
    return readMessage(messageId, Limits.MAX_BODY_BYTES)
        .thenCompose(
            original -> {
              Message copy = DeadLetters.createDeadLetter(consumerGroup, original);
              return checkAcknowledgement(consumerGroup, List.of(original))
                  .thenCompose(
                      checked -> FailureTopics.createMissingTopic(cluster, copy.getTopic()))
                  .thenCompose(created -> producer.sendAsync(copy))
                  .thenCompose(
                      result ->
                          acknowledgeMessages(consumerGroup, List.of(original))
                              .exceptionallyCompose(
                                  failure ->
                                      withdrawDeadLetter(
                                          result.getMessageId(), copy.getTopic(), failure))
                              .thenApply(changed -> result.getMessageId()));
            });
  }

  /**
   * Fails with {@code failure}, with which the original's acknowledgement failed. It first discards
   * the letter if the original is certain to stay unacknowledged.
   */
  private CompletableFuture<Void> withdrawDeadLetter(
      String deadLetterId, String topic, Throwable failure) {
    CompletableFuture<Void> refusal = CompletableFuture.failedFuture(failure);
    CompletableFuture<Void> refusalWithDeadLetter =
        LeaderRequests.addAdvice(refusal, "dead letter " + deadLetterId + " was stored");
    if (!(LeaderRequests.unwrapFailure(failure) instanceof RequestException e)
        || e.getErrorCode() != ErrorCode.LIMIT_EXCEEDED
        || e.isOutcomeUnknown()) {
      return refusalWithDeadLetter;
    }
    return requests
        .loadView(topic)
        .thenCompose(
            current ->
                new DeadLetterMover(cluster, current, producer, consumerGroup)
                    .resolveDeadLetters(List.of(deadLetterId), Resolution.DISCARD))
        .exceptionallyCompose(discardFailure -> refusalWithDeadLetter)
        .thenCompose(discarded -> refusal);
  }

  CompletableFuture<Void> resolveDeadLetters(List<String> ids, Resolution resolution) {
    if (resolution == Resolution.DISCARD) {
      return resolveBatches(
          ids, /* copiesBodies= */ false, deadLetters -> CompletableFuture.allOf());
    }
    if (resolution == Resolution.REDELIVER) {
      return listSubscriptions()
          .thenCompose(
              subscriptions ->
                  readsRetryTopic(subscriptions)
                      ? redeliverCopies(ids, this::checkAddressees)
                      : redeliverOriginals(ids));
    }
    if (cluster.getRuntime().isSecured()) {
      return listSubscriptions()
          .thenCompose(
              subscriptions ->
                  resolveBatches(
                      ids,
                      /* copiesBodies= */ true,
                      deadLetters ->
                          resolution == Resolution.REPUBLISH
                              ? republishOriginals(deadLetters, subscriptions)
                              : sendCopies(
                                  deadLetters,
                                  deadLetter -> createUnverifiedCopy(deadLetter, subscriptions))));
    }
    return resolveBatches(
        ids,
        /* copiesBodies= */ true,
        deadLetters -> sendCopies(deadLetters, DeadLetters::createRepublishedCopy));
  }

  private CompletableFuture<Void> resolveBatches(
      List<String> ids,
      boolean copiesBodies,
      Function<List<DeadLetter>, CompletableFuture<?>> delivery) {
    Iterator<List<String>> batches =
        LeaderRequests.partitionList(
                ids, copiesBodies ? COPY_BATCH_SIZE : ChangeProgressRequest.MAX_OFFSETS)
            .iterator();
    int maxBodyBytes = copiesBodies ? Limits.MAX_BODY_BYTES : 0;
    return AsyncLoop.repeatStep(
        () ->
            batches.hasNext()
                ? LeaderRequests.mapEach(batches.next(), id -> readMessage(id, maxBodyBytes))
                    .thenCompose(copies -> resolveBatch(copies, delivery))
                    .thenApply(resolved -> true)
                : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Void> resolveBatch(
      List<MessageDetails> copies, Function<List<DeadLetter>, CompletableFuture<?>> delivery) {
    copies.forEach(copy -> DeadLetters.checkDeadLetter(consumerGroup, copy));
    return checkAcknowledgement(RESOLVING_GROUP, copies)
        .thenCompose(
            checked -> delivery.apply(copies.stream().map(DeadLetters::toDeadLetter).toList()))
        .thenCompose(delivered -> acknowledgeDeadLetters(copies));
  }

  private CompletableFuture<Void> acknowledgeDeadLetters(List<MessageDetails> copies) {
    return LeaderRequests.addAdvice(
        acknowledgeMessages(RESOLVING_GROUP, copies),
        "any dead letter that this command has already redelivered or republished may still be listed");
  }

  /** No filter applies to a copy, and it needs no original. */
  private CompletableFuture<Void> redeliverCopies(
      List<String> ids,
      Function<List<DeadLetter>, CompletableFuture<List<Addressee>>> addresseeReader) {
    return resolveBatches(
        ids,
        /* copiesBodies= */ true,
        deadLetters ->
            addresseeReader
                .apply(deadLetters)
                .thenCompose(
                    addressees ->
                        sendCopies(
                            deadLetters,
                            deadLetter ->
                                findAddressableTopic(deadLetter, addressees)
                                    .map(
                                        topic ->
                                            DeadLetters.createAddressedCopy(
                                                consumerGroup, deadLetter, topic))
                                    .orElseGet(
                                        () ->
                                            DeadLetters.createRetryCopy(
                                                consumerGroup, deadLetter)))));
  }

  private Optional<TopicMetadata> findAddressableTopic(
      DeadLetter deadLetter, List<Addressee> addressees) {
    return addressees.stream()
        .filter(
            addressee ->
                addressee.topic().name().equals(deadLetter.topic())
                    && DeadLetters.isAddressable(
                        consumerGroup, deadLetter, addressee.topic(), addressee.state()))
        .map(Addressee::topic)
        .findAny();
  }

  /** Describes the group in those of the letters' topics that can have an {@link AddressedCopy}. */
  private CompletableFuture<List<Addressee>> checkAddressees(List<DeadLetter> deadLetters) {
    ClusterMetadata metadata = view.getMetadata();
    // A node of release 0.3 would deliver the copy to every group.
    if (!metadata.getShards().isEnabled()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return LeaderRequests.mapEach(
        deadLetters.stream()
            .map(DeadLetter::topic)
            .distinct()
            .flatMap(name -> Stream.ofNullable(metadata.findTopic(name)))
            .filter(topic -> topic.sealedRanges().isEmpty())
            .toList(),
        this::checkAddressee);
  }

  private CompletableFuture<Addressee> checkAddressee(TopicMetadata topic) {
    Call<AddresseeState> call =
        new Call<>(
            FrameType.CHECK_ADDRESSEE,
            new SubscriptionId(consumerGroup, topic.topicId()),
            AddresseeState::decode);
    return LeaderRequests.mapEach(
            topic.listGroupIds(), groupId -> requests.sendRequest(groupId, call))
        .thenApply(states -> new Addressee(topic, Collections.max(states)));
  }

  private CompletableFuture<Void> redeliverOriginals(List<String> ids) {
    return resolveBatches(ids, /* copiesBodies= */ false, this::unacknowledgeOriginals);
  }

  /** An original can expire until it is unacknowledged, so it is looked up again afterward. */
  private CompletableFuture<Void> unacknowledgeOriginals(List<DeadLetter> deadLetters) {
    Set<QueueName> changedQueues = ConcurrentHashMap.newKeySet();
    return LeaderRequests.mapEach(deadLetters, deadLetter -> readOriginal(deadLetter, 0))
        .thenCompose(
            originals ->
                runForEachTopic(
                    originals,
                    (topic, offsets) -> unacknowledgeOffsets(topic, offsets, changedQueues)))
        .thenCompose(
            changed ->
                LeaderRequests.runForEach(deadLetters, deadLetter -> readOriginal(deadLetter, 0)))
        .exceptionallyCompose(
            failure ->
                resolveRedelivered(deadLetters, changedQueues)
                    .thenCompose(
                        remaining ->
                            needsCopies(failure)
                                ? replaceOriginals(remaining, failure)
                                : CompletableFuture.failedFuture(failure)));
  }

  /** The original has expired, or the group would skip it. */
  private static boolean needsCopies(Throwable failure) {
    return LeaderRequests.hasErrorCode(failure, ErrorCode.MESSAGE_NOT_FOUND)
        || LeaderRequests.hasErrorCode(failure, ErrorCode.SUBSCRIPTION_CONFLICT);
  }

  /**
   * Resolves the letters that have an original in {@code changedQueues}, and returns the others.
   */
  private CompletableFuture<List<DeadLetter>> resolveRedelivered(
      List<DeadLetter> deadLetters, Set<QueueName> changedQueues) {
    if (changedQueues.isEmpty()) {
      return CompletableFuture.completedFuture(deadLetters);
    }
    return LeaderRequests.mapEach(
            deadLetters, deadLetter -> hasOriginalIn(deadLetter, changedQueues))
        .thenCompose(
            results -> {
              List<MessageDetails> redelivered = new ArrayList<>();
              List<DeadLetter> remaining = new ArrayList<>();
              for (int index = 0; index < deadLetters.size(); index++) {
                if (results.get(index)) {
                  redelivered.add(deadLetters.get(index).copy());
                } else {
                  remaining.add(deadLetters.get(index));
                }
              }
              return acknowledgeDeadLetters(redelivered).thenApply(resolved -> remaining);
            });
  }

  private CompletableFuture<Boolean> hasOriginalIn(DeadLetter deadLetter, Set<QueueName> queues) {
    return readOriginal(deadLetter, 0)
        .thenApply(original -> queues.contains(new QueueName(original.topic(), original.queue())))
        .exceptionallyCompose(
            failure ->
                LeaderRequests.hasErrorCode(failure, ErrorCode.MESSAGE_NOT_FOUND)
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Redelivers copies instead of originals that failed with {@code failure}, if the group's members
   * will read them.
   */
  private CompletableFuture<Void> replaceOriginals(
      List<DeadLetter> deadLetters, Throwable failure) {
    List<String> ids =
        deadLetters.stream().map(deadLetter -> deadLetter.copy().messageId()).toList();
    return checkAddressees(deadLetters)
        .thenCompose(
            addressees ->
                (deadLetters.stream()
                            .allMatch(
                                deadLetter ->
                                    findAddressableTopic(deadLetter, addressees).isPresent())
                        ? CompletableFuture.completedFuture(true)
                        : openRetryTopic())
                    .thenCompose(
                        isRead ->
                            isRead
                                ? redeliverCopies(
                                    ids, batch -> CompletableFuture.completedFuture(addressees))
                                : LeaderRequests.addAdvice(
                                    CompletableFuture.failedFuture(failure),
                                    "the dead letter is still listed: redeliver it while consumers of the group run, or republish it")));
  }

  /**
   * Creates the retry topic, and returns whether members subscribe to it. Ordered members of
   * version 0.1 do not.
   */
  private CompletableFuture<Boolean> openRetryTopic() {
    return listSubscriptions()
        .thenCompose(
            subscriptions ->
                hasMembers(subscriptions)
                    ? FailureTopics.createMissingTopic(
                            cluster, TopicNames.getRetryTopic(consumerGroup))
                        .thenCompose(created -> awaitRetryMembers(MAX_SUBSCRIPTION_POLLS))
                    : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> awaitRetryMembers(int remainingPollCount) {
    return listSubscriptions()
        .thenCompose(
            subscriptions -> {
              if (readsRetryTopic(subscriptions) || remainingPollCount == 0) {
                return CompletableFuture.completedFuture(readsRetryTopic(subscriptions));
              }
              return requests
                  .supplyAfter(SUBSCRIPTION_POLL_INTERVAL, runtime -> true)
                  .thenCompose(elapsed -> awaitRetryMembers(remainingPollCount - 1));
            });
  }

  /** A subscription without members is left over if the group's other subscriptions have some. */
  private boolean readsRetryTopic(List<SubscriptionTotals> subscriptions) {
    return subscriptions.stream()
        .anyMatch(
            subscription ->
                subscription.topic().equals(TopicNames.getRetryTopic(consumerGroup))
                    && (subscription.memberCount() > 0 || !hasMembers(subscriptions)));
  }

  private static boolean hasMembers(List<SubscriptionTotals> subscriptions) {
    return subscriptions.stream().anyMatch(subscription -> subscription.memberCount() > 0);
  }

  /**
   * Sends the originals, because a consumer could use a forged dead letter to write with the
   * operator's permissions.
   */
  private CompletableFuture<?> republishOriginals(
      List<DeadLetter> deadLetters, List<SubscriptionTotals> subscriptions) {
    CompletableFuture<List<MessageDetails>> verified =
        LeaderRequests.mapEach(
            deadLetters,
            deadLetter ->
                readOriginal(deadLetter, Limits.MAX_BODY_BYTES)
                    .thenApply(original -> verifyOriginal(deadLetter, original, subscriptions)));
    return LeaderRequests.addAdvice(
            verified,
            "consumers can forge dead letters, so check this one before republishing it with --unverified")
        .thenCompose(
            originals ->
                sendCopies(
                    originals,
                    original ->
                        DeadLetters.copyMessage(
                            original, original.topic(), original.properties())));
  }

  /** The content cannot be verified without the original, but the topic can. */
  private static Message createUnverifiedCopy(
      DeadLetter deadLetter, List<SubscriptionTotals> subscriptions) {
    Message copy = DeadLetters.createRepublishedCopy(deadLetter);
    if (!isSubscribed(copy.getTopic(), subscriptions)) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "dead letter %s names topic '%s', to which its consumer group does not subscribe"
              .formatted(deadLetter.copy().messageId(), copy.getTopic()));
    }
    return copy;
  }

  private static boolean isSubscribed(String topic, List<SubscriptionTotals> subscriptions) {
    return subscriptions.stream().anyMatch(subscription -> subscription.topic().equals(topic));
  }

  private static MessageDetails verifyOriginal(
      DeadLetter deadLetter, MessageDetails original, List<SubscriptionTotals> subscriptions) {
    DeadLetters.checkVisible(original);
    if (!original.topic().equals(deadLetter.topic())
        || !isSubscribed(deadLetter.topic(), subscriptions)) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "dead letter %s names topic '%s', but its consumer group does not receive message %s from there"
              .formatted(deadLetter.copy().messageId(), deadLetter.topic(), original.messageId()));
    }
    return original;
  }

  private CompletableFuture<MessageDetails> readMessage(String messageId, int maxBodyBytes) {
    MetadataLookup usedView = view;
    return messages
        .readMessage(usedView, messageId, maxBodyBytes)
        .exceptionallyCompose(
            failure ->
                requests
                    .loadView()
                    .thenCompose(
                        current -> {
                          if (current.getMetadata().getVersion()
                              == usedView.getMetadata().getVersion()) {
                            return CompletableFuture.failedFuture(failure);
                          }
                          view = current;
                          return messages.readMessage(current, messageId, maxBodyBytes);
                        }));
  }

  private CompletableFuture<MessageDetails> readOriginal(DeadLetter deadLetter, int maxBodyBytes) {
    return readMessage(
        DeadLetters.checkOrigin(deadLetter, deadLetter.originalMessageId()), maxBodyBytes);
  }

  private CompletableFuture<List<SubscriptionTotals>> listSubscriptions() {
    return requests
        .loadView()
        .thenCompose(
            current ->
                new ClusterConsumerGroupAdmin(cluster)
                    .readTotals(current, current.listAllGroupIds(), consumerGroup));
  }

  /** Sends none if one cannot be built. */
  private <T> CompletableFuture<?> sendCopies(List<T> sources, Function<T, Message> copier) {
    List<Message> copies = sources.stream().map(copier).toList();
    return CompletableFuture.allOf(
        copies.stream().map(producer::sendAsync).toArray(CompletableFuture<?>[]::new));
  }

  /** Keeps an operation that would be refused at its last step from taking its first. */
  private CompletableFuture<Void> checkAcknowledgement(
      String subscriber, List<MessageDetails> targets) {
    return runForEachTopic(
        targets,
        (topic, offsets) ->
            requests.checkAcknowledgement(
                new SubscriptionId(subscriber, topic.topicId()),
                /* createsSubscription= */ subscriber.equals(RESOLVING_GROUP),
                offsets));
  }

  private CompletableFuture<Void> acknowledgeMessages(
      String subscriber, List<MessageDetails> targets) {
    return runForEachTopic(
        targets,
        (topic, offsets) ->
            requests.changeProgress(
                new SubscriptionId(subscriber, topic.topicId()),
                /* createsSubscription= */ subscriber.equals(RESOLVING_GROUP),
                Action.ACKNOWLEDGE,
                offsets,
                topic.layoutVersion()));
  }

  /** Omits the offsets in {@code changedQueues}, and adds the queues of each successful request. */
  private CompletableFuture<Void> unacknowledgeOffsets(
      TopicMetadata topic,
      List<Map.Entry<QueueMetadata, Long>> offsets,
      Set<QueueName> changedQueues) {
    Map<Integer, List<Map.Entry<QueueMetadata, Long>>> offsetsByGroupId = new TreeMap<>();
    UnconvertedQueues.checkNone(topic, "a redelivery");
    for (Map.Entry<QueueMetadata, Long> offset : offsets) {
      QueueMetadata queue = offset.getKey();
      if (!changedQueues.contains(new QueueName(topic.name(), queue.index()))) {
        offsetsByGroupId.computeIfAbsent(queue.groupId(), groupId -> new ArrayList<>()).add(offset);
      }
    }
    return LeaderRequests.runForEach(
        List.copyOf(offsetsByGroupId.values()),
        part ->
            requests
                .changeProgress(
                    new SubscriptionId(consumerGroup, topic.topicId()),
                    /* createsSubscription= */ false,
                    Action.REDELIVER,
                    part,
                    topic.layoutVersion())
                .thenRun(
                    () ->
                        part.forEach(
                            offset ->
                                changedQueues.add(
                                    new QueueName(topic.name(), offset.getKey().index())))));
  }

  /** Passes the offsets of {@code targets} in each topic to {@code operation}. */
  private CompletableFuture<Void> runForEachTopic(
      List<MessageDetails> targets,
      BiFunction<TopicMetadata, List<Map.Entry<QueueMetadata, Long>>, CompletableFuture<Void>>
          operation) {
    targets.forEach(DeadLetters::checkVisible);
    return LeaderRequests.runForEach(
        List.copyOf(
            targets.stream().collect(Collectors.groupingBy(MessageDetails::topic)).entrySet()),
        entry ->
            runInLayout(view.getMetadata().getTopic(entry.getKey()), entry.getValue(), operation));
  }

  /** Runs {@code operation} again if {@code topic} is split or moved meanwhile. */
  private CompletableFuture<Void> runInLayout(
      TopicMetadata topic,
      List<MessageDetails> targets,
      BiFunction<TopicMetadata, List<Map.Entry<QueueMetadata, Long>>, CompletableFuture<Void>>
          operation) {
    List<QueueMetadata> queues = topic.listQueues();
    return requests.retryAfterLayoutChange(
        operation.apply(
            topic,
            targets.stream()
                .map(
                    message ->
                        Map.entry(
                            findQueue(queues, message), Objects.requireNonNull(message.offset())))
                .toList()),
        topic,
        current -> runInLayout(current, targets, operation));
  }

  /** A message keeps its offset in a split, but its key may belong to another child. */
  private static QueueMetadata findQueue(List<QueueMetadata> queues, MessageDetails message) {
    QueueMetadata found = MetadataLookup.getQueueByIndex(queues, message.queue());
    long routingHash = KeyHash.getRoutingHash(KeyHash.hashKey(message.key().getBytes(UTF_8)));
    return message.key().isEmpty() || found.hashRange().contains(routingHash)
        ? found
        : queues.stream()
            .filter(queue -> queue.hashRange().contains(routingHash))
            .findFirst()
            .orElseThrow();
  }
}
