package io.pomelo.client.inspection;

import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.consumer.FailureTopics;
import io.pomelo.client.consumer.MessageOrigin;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.inspection.HandlerFailure;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TopicNames;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves messages between a subscription and its dead-letter topic. Each operation stores its effect
 * before it acknowledges its input, so an interruption can duplicate a message but not lose one.
 */
public final class ClusterDeadLetterAdmin implements DeadLetterAdmin {
  /** Bounds the bodies in memory while dead letters are copied. */
  private static final int COPY_BATCH_SIZE = 4;

  /** Delivers one batch of dead letters. */
  private interface Delivery {
    CompletableFuture<?> deliverLetters(Producer producer, List<DeadLetter> letters);
  }

  /** {@code needsBodies} tells whether {@code delivery} sends copies, which need small batches. */
  private record Route(boolean needsBodies, Delivery delivery) {}

  private final ClusterClient cluster;
  private final LeaderRequests requests;
  private final ClusterMessageAdmin messages;

  public ClusterDeadLetterAdmin(ClusterClient cluster) {
    this.cluster = cluster;
    requests = new LeaderRequests(cluster);
    messages = new ClusterMessageAdmin(cluster);
  }

  @Override
  public List<DeadLetter> listDeadLetters(String consumerGroup, MessageQuery query, int maxCount) {
    return requests.runBlocking(() -> listDeadLettersAsync(consumerGroup, query, maxCount));
  }

  @Override
  public CompletableFuture<List<DeadLetter>> listDeadLettersAsync(
      String consumerGroup, MessageQuery query, int maxCount) {
    String topic = TopicNames.getDeadLetterTopic(consumerGroup);
    Predicate<MessageDetails> isListed =
        copy ->
            !findDelivery(copy, RESOLVING_GROUP).map(GroupDelivery::acknowledged).orElse(false)
                && (query.topic().isEmpty() || query.topic().equals(toDeadLetter(copy).topic()));
    return requests
        .loadView()
        .thenCompose(
            view ->
                view.getMetadata().findTopic(topic) == null
                    // This fails for a group that does not exist.
                    ? new ClusterConsumerGroupAdmin(cluster)
                        .listSubscriptionsAsync(consumerGroup)
                        .thenApply(subscriptions -> List.<DeadLetter>of())
                    : messages
                        .createSearch(
                            query.withTopic(topic),
                            EnumSet.of(FindMessagesRequest.Source.QUEUE),
                            isListed)
                        .readPageAsync(maxCount)
                        .thenApply(
                            copies ->
                                copies.stream()
                                    .map(ClusterDeadLetterAdmin::toDeadLetter)
                                    .toList()));
  }

  @Override
  public String addDeadLetter(String consumerGroup, String messageId) {
    return requests.runBlocking(() -> addDeadLetterAsync(consumerGroup, messageId));
  }

  @Override
  public CompletableFuture<String> addDeadLetterAsync(String consumerGroup, String messageId) {
    return requests
        .loadView()
        .thenCompose(
            view ->
                messages
                    .readMessage(view, messageId, Limits.MAX_BODY_BYTES)
                    .thenCompose(
                        original -> {
                          Message copy = createDeadLetter(consumerGroup, original);
                          return checkProgressAccess(view, consumerGroup, original)
                              .thenCompose(
                                  checked ->
                                      FailureTopics.createMissingTopic(cluster, copy.getTopic()))
                              .thenCompose(
                                  created -> useProducer(producer -> producer.sendAsync(copy)))
                              .thenCompose(
                                  result ->
                                      changeProgress(
                                              view,
                                              consumerGroup,
                                              Action.ACKNOWLEDGE,
                                              List.of(original))
                                          .thenApply(changed -> result.getMessageId()));
                        }));
  }

  @Override
  public void resolveDeadLetters(
      String consumerGroup, List<String> deadLetterIds, Resolution resolution) {
    requests.runBlocking(() -> resolveDeadLettersAsync(consumerGroup, deadLetterIds, resolution));
  }

  @Override
  public CompletableFuture<Void> resolveDeadLettersAsync(
      String consumerGroup, List<String> deadLetterIds, Resolution resolution) {
    return requests
        .loadView()
        .thenCompose(
            view ->
                selectRoute(view, consumerGroup, resolution)
                    .thenCompose(
                        route -> {
                          Iterator<List<String>> batches =
                              LeaderRequests.partitionList(
                                      deadLetterIds.stream().distinct().toList(),
                                      route.needsBodies()
                                          ? COPY_BATCH_SIZE
                                          : ChangeProgressRequest.MAX_OFFSETS)
                                  .iterator();
                          return useProducer(
                              producer ->
                                  AsyncLoop.repeatStep(
                                      () ->
                                          batches.hasNext()
                                              ? resolveBatch(
                                                      view,
                                                      producer,
                                                      consumerGroup,
                                                      batches.next(),
                                                      route)
                                                  .thenApply(resolved -> true)
                                              : CompletableFuture.completedFuture(false)));
                        }));
  }

  private CompletableFuture<Route> selectRoute(
      ClusterView view, String consumerGroup, Resolution resolution) {
    if (resolution == Resolution.DISCARD) {
      return CompletableFuture.completedFuture(
          new Route(false, (producer, letters) -> CompletableFuture.allOf()));
    }
    if (resolution == Resolution.REPUBLISH_UNVERIFIED
        || (resolution == Resolution.REPUBLISH && !cluster.getRuntime().isSecured())) {
      return CompletableFuture.completedFuture(
          new Route(
              true,
              (producer, letters) ->
                  sendMessages(
                      producer,
                      letters.stream().map(ClusterDeadLetterAdmin::createRepublishedCopy))));
    }
    return new ClusterConsumerGroupAdmin(cluster)
        .readTotals(view, view.listAllGroupIds(), consumerGroup)
        .thenApply(
            subscriptions -> {
              if (resolution == Resolution.REPUBLISH) {
                return new Route(
                    true,
                    (producer, letters) ->
                        republishOriginals(view, producer, subscriptions, letters));
              }
              return readsRetryTopic(consumerGroup, subscriptions)
                  ? new Route(
                      true,
                      (producer, letters) ->
                          sendMessages(
                              producer,
                              letters.stream()
                                  .map(letter -> createRetryCopy(consumerGroup, letter))))
                  : new Route(
                      false,
                      (producer, letters) -> redeliverOriginals(view, consumerGroup, letters));
            });
  }

  /** A subscription without members is left over if the group's other subscriptions have some. */
  private static boolean readsRetryTopic(
      String consumerGroup, List<SubscriptionTotals> subscriptions) {
    boolean isRunning =
        subscriptions.stream().anyMatch(subscription -> subscription.memberCount() > 0);
    return subscriptions.stream()
        .anyMatch(
            subscription ->
                subscription.topic().equals(TopicNames.getRetryTopic(consumerGroup))
                    && (subscription.memberCount() > 0 || !isRunning));
  }

  private CompletableFuture<Void> resolveBatch(
      ClusterView view, Producer producer, String consumerGroup, List<String> ids, Route route) {
    return LeaderRequests.mapEach(
            ids,
            id -> messages.readMessage(view, id, route.needsBodies() ? Limits.MAX_BODY_BYTES : 0))
        .thenCompose(
            copies -> {
              copies.forEach(copy -> checkDeadLetter(consumerGroup, copy));
              List<DeadLetter> letters =
                  copies.stream().map(ClusterDeadLetterAdmin::toDeadLetter).toList();
              return checkProgressAccess(view, RESOLVING_GROUP, copies.get(0))
                  .thenCompose(checked -> route.delivery().deliverLetters(producer, letters))
                  .thenCompose(
                      delivered ->
                          changeProgress(view, RESOLVING_GROUP, Action.ACKNOWLEDGE, copies));
            });
  }

  /** An original can expire until it is unacknowledged, so it is looked up again afterward. */
  private CompletableFuture<?> redeliverOriginals(
      ClusterView view, String consumerGroup, List<DeadLetter> letters) {
    Supplier<CompletableFuture<List<MessageDetails>>> lookup =
        () ->
            LeaderRequests.mapEach(
                letters,
                letter -> messages.readMessage(view, checkOrigin(letter).originalMessageId(), 0));
    long acceptedAtMs =
        letters.stream().mapToLong(letter -> letter.copy().createdAtMs()).min().orElseThrow();
    return LeaderRequests.addAdvice(
        lookup
            .get()
            .thenCompose(
                originals ->
                    changeProgress(view, consumerGroup, Action.REDELIVER, originals, acceptedAtMs))
            .thenCompose(changed -> lookup.get()),
        "the dead letter is still listed, and can be republished");
  }

  /**
   * Sends the original, because a consumer could use a forged dead letter to write with the
   * operator's permissions.
   */
  private CompletableFuture<?> republishOriginals(
      ClusterView view,
      Producer producer,
      List<SubscriptionTotals> subscriptions,
      List<DeadLetter> letters) {
    CompletableFuture<List<MessageDetails>> verified =
        LeaderRequests.mapEach(
            letters,
            letter ->
                messages
                    .readMessage(
                        view, checkOrigin(letter).originalMessageId(), Limits.MAX_BODY_BYTES)
                    .thenApply(
                        original -> {
                          checkVisible(original);
                          if (!original.topic().equals(letter.topic())
                              || subscriptions.stream()
                                  .noneMatch(
                                      subscription ->
                                          subscription.topic().equals(original.topic()))) {
                            throw new PomeloException(
                                ErrorCode.INVALID_ARGUMENT,
                                "dead letter %s names topic '%s', but its consumer group does not receive message %s from there"
                                    .formatted(
                                        letter.copy().messageId(),
                                        letter.topic(),
                                        original.messageId()));
                          }
                          return original;
                        }));
    return LeaderRequests.addAdvice(
            verified,
            "consumers can forge dead letters, so check this one before republishing it with --unverified")
        .thenCompose(
            originals ->
                sendMessages(
                    producer,
                    originals.stream()
                        .map(
                            original ->
                                copyMessage(original, original.topic(), original.properties()))));
  }

  private static CompletableFuture<?> sendMessages(Producer producer, Stream<Message> copies) {
    // None is sent if one cannot be built.
    return CompletableFuture.allOf(
        copies.toList().stream().map(producer::sendAsync).toArray(CompletableFuture<?>[]::new));
  }

  private static Message createRepublishedCopy(DeadLetter letter) {
    return copyMessage(
        letter.copy(),
        checkOrigin(letter).topic(),
        MessageOrigin.removeOriginProperties(letter.copy().properties()));
  }

  /** The handler sees the original's topic and id, and has all its attempts again. */
  private static Message createRetryCopy(String consumerGroup, DeadLetter letter) {
    Map<String, String> properties = letter.copy().properties();
    MessageOrigin origin = MessageOrigin.fromProperties(properties);
    return copyMessage(
        letter.copy(),
        TopicNames.getRetryTopic(consumerGroup),
        origin == null
            ? properties
            : new MessageOrigin(
                    origin.topic(),
                    origin.messageId(),
                    origin.createdAtMs(),
                    origin.deliverAtMs(),
                    0,
                    "")
                .addToProperties(properties));
  }

  private static DeadLetter checkOrigin(DeadLetter letter) {
    if (letter.topic().isEmpty()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "dead letter " + letter.copy().messageId() + " does not name its original");
    }
    return letter;
  }

  /** Keeps an operation that would be refused at its last step from taking its first. */
  private CompletableFuture<?> checkProgressAccess(
      ClusterView view, String consumerGroup, MessageDetails target) {
    TopicMetadata topic = view.getMetadata().getTopic(target.topic());
    return requests.checkProgressAccess(
        ClusterView.getQueueByIndex(topic.listQueues(), target.queue()).groupId(),
        new SubscriptionId(consumerGroup, topic.topicId()));
  }

  private CompletableFuture<Void> changeProgress(
      ClusterView view, String consumerGroup, Action action, List<MessageDetails> targets) {
    return changeProgress(
        view, consumerGroup, action, targets, ChangeProgressRequest.ALWAYS_ACCEPTED);
  }

  private CompletableFuture<Void> changeProgress(
      ClusterView view,
      String consumerGroup,
      Action action,
      List<MessageDetails> targets,
      long acceptedAtMs) {
    return LeaderRequests.runForEach(
        List.copyOf(
            targets.stream().collect(Collectors.groupingBy(MessageDetails::topic)).entrySet()),
        entry -> {
          TopicMetadata topic = view.getMetadata().getTopic(entry.getKey());
          List<QueueMetadata> queues = topic.listQueues();
          return requests.changeProgress(
              new SubscriptionId(consumerGroup, topic.topicId()),
              /* createsSubscription= */ consumerGroup.equals(RESOLVING_GROUP),
              action,
              entry.getValue().stream()
                  .map(
                      message ->
                          Map.entry(
                              ClusterView.getQueueByIndex(queues, message.queue()),
                              getOffset(message)))
                  .toList(),
              acceptedAtMs);
        });
  }

  private <T extends @Nullable Object> CompletableFuture<T> useProducer(
      Function<Producer, CompletableFuture<T>> operation) {
    Producer producer =
        new BatchingProducer(
            cluster,
            ProducerOptions.DEFAULT
                .withBlockWhenFull(false)
                .withSendTimeout(cluster.getRequestTimeout()));
    return operation
        .apply(producer)
        .whenComplete(
            (result, failure) -> {
              var unused = producer.closeAsync();
            });
  }

  private static Message createDeadLetter(String consumerGroup, MessageDetails original) {
    checkVisible(original);
    GroupDelivery delivery =
        findDelivery(original, consumerGroup)
            .orElseThrow(
                () ->
                    ClusterConsumerGroupAdmin.newNoSubscriptionException(
                        consumerGroup, original.topic()));
    if (delivery.acknowledged()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "consumer group '%s' has already acknowledged message %s"
              .formatted(consumerGroup, original.messageId()));
    }
    HandlerFailure failure =
        Objects.requireNonNullElse(
            delivery.failure(), new HandlerFailure(0, 0, "dead-lettered by an operator"));
    MessageOrigin origin =
        new MessageOrigin(
            original.topic(),
            original.messageId(),
            original.createdAtMs(),
            original.deliverAtMs(),
            failure.attemptCount(),
            failure.error());
    return copyMessage(
        original,
        TopicNames.getDeadLetterTopic(consumerGroup),
        origin.addToProperties(original.properties()));
  }

  private static Message copyMessage(
      MessageDetails message, String topic, Map<String, String> properties) {
    return Message.builder(topic)
        .key(message.key())
        .tag(message.tag())
        .properties(properties)
        .body(message.body())
        .build();
  }

  /** A message that an application sent to the topic itself has empty origin fields. */
  private static DeadLetter toDeadLetter(MessageDetails copy) {
    MessageOrigin origin = MessageOrigin.fromProperties(copy.properties());
    return origin == null
        ? new DeadLetter(copy, "", "", 0, "")
        : new DeadLetter(
            copy, origin.topic(), origin.messageId(), origin.failureCount(), origin.failure());
  }

  private static Optional<GroupDelivery> findDelivery(
      MessageDetails message, String consumerGroup) {
    return message.deliveries().stream()
        .filter(delivery -> delivery.consumerGroup().equals(consumerGroup))
        .findFirst();
  }

  private static long getOffset(MessageDetails message) {
    checkVisible(message);
    return Objects.requireNonNull(message.offset());
  }

  private static void checkVisible(MessageDetails message) {
    if (message.state() != MessageState.VISIBLE) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "message %s is %s, not visible"
              .formatted(message.messageId(), message.state().name().toLowerCase(Locale.ROOT)));
    }
  }

  private static void checkDeadLetter(String consumerGroup, MessageDetails message) {
    if (!message.topic().equals(TopicNames.getDeadLetterTopic(consumerGroup))) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "message %s is in topic '%s', so it is not a dead letter of consumer group '%s'"
              .formatted(message.messageId(), message.topic(), consumerGroup));
    }
  }
}
