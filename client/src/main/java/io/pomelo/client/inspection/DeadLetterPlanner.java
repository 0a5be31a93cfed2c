package io.pomelo.client.inspection;

import static io.pomelo.client.DeadLetterAdmin.RESOLVING_GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.consumer.retry.FailureTopics;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.AddresseeState;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.UnconvertedQueues;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest.Copy;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest.Location;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest.Transfer;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.AddressedCopy;
import io.pomelo.protocol.record.MessageRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how each message of a dead-letter move is delivered, and checks that the move would
 * succeed. It changes nothing, except that it creates a missing retry or dead-letter topic.
 */
final class DeadLetterPlanner {
  private static final Duration SUBSCRIPTION_POLL_INTERVAL = Duration.ofMillis(250);

  /** Consumers refresh their metadata every 10 s, and then find a new retry topic. */
  private static final int MAX_SUBSCRIPTION_POLLS = 60;

  /** One step of the controller covers adjacent messages of one topic and broker group. */
  private static final Comparator<Location> BY_QUEUE =
      Comparator.comparingInt(Location::topicId)
          .thenComparing(Location::placementHash, Long::compareUnsigned)
          .thenComparingLong(Location::offset);

  /** A message without its body. */
  private record LocatedMessage(MessageDetails details, Location location) {
    DeadLetter toDeadLetter() {
      return DeadLetters.toDeadLetter(details);
    }
  }

  /** A dead letter with its original, or with the reason why that cannot be delivered again. */
  private record Redelivery(
      LocatedMessage deadLetter, @Nullable Location original, @Nullable Throwable refusal) {}

  private record Addressee(TopicMetadata topic, AddresseeState state) {}

  private final ClusterClient cluster;

  /** Replaced when a split or a move has overtaken it. */
  private volatile MetadataLookup view;

  private final String consumerGroup;
  private final LeaderRequests requests;
  private final ClusterMessageAdmin messages;

  DeadLetterPlanner(ClusterClient cluster, MetadataLookup view, String consumerGroup) {
    this.cluster = cluster;
    this.view = view;

    this.consumerGroup = consumerGroup;
    requests = new LeaderRequests(cluster);
    messages = new ClusterMessageAdmin(cluster, consumerGroup);
  }

  CompletableFuture<List<Transfer>> planAddition(String messageId) {
    return readMessage(messageId)
        .thenCompose(
            original -> {
              Message copy = DeadLetters.createDeadLetter(consumerGroup, original.details());
              return checkChange(consumerGroup, Action.ACKNOWLEDGE, List.of(original.location()))
                  .thenCompose(
                      checked -> FailureTopics.createMissingTopic(cluster, copy.getTopic()))
                  .thenApply(created -> List.of(createTransfer(original, null, copy)));
            });
  }

  CompletableFuture<List<Transfer>> planResolution(List<String> ids, Resolution resolution) {
    return LeaderRequests.mapEach(ids, this::readMessage)
        .thenCompose(
            deadLetters -> {
              deadLetters.forEach(
                  deadLetter -> DeadLetters.checkDeadLetter(consumerGroup, deadLetter.details()));
              return checkChange(
                      RESOLVING_GROUP,
                      Action.ACKNOWLEDGE,
                      deadLetters.stream().map(LocatedMessage::location).toList())
                  .thenCompose(checked -> planDeliveries(deadLetters, resolution));
            });
  }

  private CompletableFuture<List<Transfer>> planDeliveries(
      List<LocatedMessage> deadLetters, Resolution resolution) {
    if (resolution == Resolution.DISCARD) {
      return CompletableFuture.completedFuture(
          deadLetters.stream()
              .map(LocatedMessage::location)
              .sorted(BY_QUEUE)
              .map(location -> new Transfer(location, null, null))
              .toList());
    }
    boolean allowsOverlap = resolution == Resolution.REDELIVER_UNORDERED;
    if (resolution != Resolution.REDELIVER && !allowsOverlap && !cluster.getRuntime().isSecured()) {
      return CompletableFuture.completedFuture(
          planCopies(deadLetters, DeadLetters::createRepublishedCopy));
    }
    return listSubscriptions()
        .thenCompose(
            subscriptions -> {
              if (resolution == Resolution.REPUBLISH) {
                return planVerifiedCopies(deadLetters, subscriptions);
              }
              if (resolution == Resolution.REPUBLISH_UNVERIFIED) {
                return CompletableFuture.completedFuture(
                    planCopies(
                        deadLetters,
                        deadLetter -> createUnverifiedCopy(deadLetter, subscriptions)));
              }
              return readsRetryTopic(subscriptions)
                  ? checkAddressees(toDeadLetters(deadLetters))
                      .thenCompose(
                          addressees -> preferCopies(deadLetters, addressees, allowsOverlap))
                  : planOriginals(
                      deadLetters,
                      (refused, refusal) -> replaceOriginals(refused, refusal, allowsOverlap));
            });
  }

  /** A copy in the retry topic could run beside a call of its key, which an original cannot. */
  private CompletableFuture<List<Transfer>> preferCopies(
      List<LocatedMessage> deadLetters, List<Addressee> addressees, boolean allowsOverlap) {
    List<LocatedMessage> copied = new ArrayList<>();
    List<LocatedMessage> others = new ArrayList<>();
    for (LocatedMessage message : deadLetters) {
      DeadLetter deadLetter = message.toDeadLetter();
      boolean needsOriginal =
          DeadLetters.isNative(deadLetter) && mayOverlapKey(deadLetter, addressees);
      (needsOriginal ? others : copied).add(message);
    }
    if (!allowsOverlap) {
      checkNoOverlap(copied, addressees, null);
    }
    return planOriginals(
            others,
            (refused, refusal) -> {
              if (!allowsOverlap) {
                checkNoOverlap(refused, addressees, refusal);
              }
              return CompletableFuture.completedFuture(planRedeliveredCopies(refused, addressees));
            })
        .thenApply(
            originals ->
                Stream.concat(
                        originals.stream(), planRedeliveredCopies(copied, addressees).stream())
                    .toList());
  }

  /** Returns whether the letter's copy would pass through the retry topic, beside its key. */
  private boolean mayOverlapKey(DeadLetter deadLetter, List<Addressee> addressees) {
    return DeadLetters.hasKey(deadLetter)
        && view.getMetadata().findTopic(deadLetter.topic()) != null
        && addressees.stream()
            .noneMatch(
                addressee ->
                    addressee.topic().name().equals(deadLetter.topic())
                        && addressee.state() == AddresseeState.NO_SUBSCRIPTION)
        && findAddressableTopic(deadLetter, addressees).isEmpty();
  }

  /** {@code refusal} is why the originals cannot be delivered, if they have been checked. */
  private void checkNoOverlap(
      List<LocatedMessage> deadLetters, List<Addressee> addressees, @Nullable Throwable refusal) {
    for (DeadLetter deadLetter : toDeadLetters(deadLetters)) {
      if (mayOverlapKey(deadLetter, addressees)) {
        PomeloException cause =
            refusal != null && LeaderRequests.unwrapFailure(refusal) instanceof PomeloException e
                ? e
                : new PomeloException(
                    ErrorCode.SUBSCRIPTION_CONFLICT,
                    "the queue of its key cannot take a copy of dead letter "
                        + deadLetter.copy().messageId());
        throw new PomeloException(
            cause.getErrorCode(),
            cause.getMessage()
                + "; the dead letter is still listed: redeliver it while consumers of this release run, republish it, or add --unordered if it may overlap a call of its key",
            cause);
      }
    }
  }

  /** No filter applies to a copy, and it needs no original. */
  private List<Transfer> planRedeliveredCopies(
      List<LocatedMessage> deadLetters, List<Addressee> addressees) {
    return planCopies(
        deadLetters,
        deadLetter ->
            findAddressableTopic(deadLetter, addressees)
                .map(topic -> DeadLetters.createAddressedCopy(consumerGroup, deadLetter, topic))
                .orElseGet(() -> DeadLetters.createRetryCopy(consumerGroup, deadLetter)));
  }

  private static List<Transfer> planCopies(
      List<LocatedMessage> deadLetters, Function<DeadLetter, Message> copier) {
    return deadLetters.stream()
        .map(
            deadLetter -> createTransfer(deadLetter, null, copier.apply(deadLetter.toDeadLetter())))
        .toList();
  }

  private static Transfer createTransfer(
      LocatedMessage source, @Nullable Location original, Message copy) {
    ByteBuf record = Unpooled.buffer();
    copy.getContent().writeRecord(record, 0, 0, MessageRecord.NOT_DELAYED, 0);
    long placementHash =
        copy.getPlacementHash() != KeyHash.NO_KEY
            ? copy.getPlacementHash()
            : KeyHash.hashKey(source.details().messageId().getBytes(UTF_8));
    return new Transfer(
        source.location(),
        original,
        new Copy(
            copy.getTopic(),
            placementHash,
            MessageRecord.getKey(record, 0),
            MessageRecord.getTag(record, 0),
            MessageRecord.getProperties(record, 0)));
  }

  private static List<DeadLetter> toDeadLetters(List<LocatedMessage> messages) {
    return messages.stream().map(LocatedMessage::toDeadLetter).toList();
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

  /** {@code fallback} receives the letters whose originals are refused, and one refusal. */
  private CompletableFuture<List<Transfer>> planOriginals(
      List<LocatedMessage> deadLetters,
      BiFunction<List<LocatedMessage>, Throwable, CompletableFuture<List<Transfer>>> fallback) {
    return LeaderRequests.mapEach(deadLetters, this::checkOriginal)
        .thenCompose(
            redeliveries -> {
              List<Transfer> transfers = new ArrayList<>();
              List<LocatedMessage> refused = new ArrayList<>();
              Throwable refusal = null;
              for (Redelivery redelivery : redeliveries) {
                if (redelivery.original() != null) {
                  transfers.add(
                      new Transfer(
                          redelivery.deadLetter().location(), redelivery.original(), null));
                } else {
                  refused.add(redelivery.deadLetter());
                  refusal = redelivery.refusal();
                }
              }
              transfers.sort(
                  Comparator.comparing(
                      transfer -> Objects.requireNonNull(transfer.original()), BY_QUEUE));
              return refusal == null
                  ? CompletableFuture.completedFuture(transfers)
                  : fallback
                      .apply(refused, refusal)
                      .thenApply(
                          copies -> Stream.concat(transfers.stream(), copies.stream()).toList());
            });
  }

  private CompletableFuture<Redelivery> checkOriginal(LocatedMessage deadLetter) {
    DeadLetter origin = deadLetter.toDeadLetter();
    if (origin.originalMessageId().isEmpty() && !origin.topic().isEmpty()) {
      // A RocketMQ consumer's dead letter names only its original's topic.
      Throwable refusal =
          new PomeloException(
              ErrorCode.INVALID_ARGUMENT,
              "dead letter " + deadLetter.details().messageId() + " does not name its original");
      return CompletableFuture.completedFuture(new Redelivery(deadLetter, null, refusal));
    }
    return readOriginal(origin)
        .thenCompose(
            original ->
                checkChange(consumerGroup, Action.REDELIVER, List.of(original.location()))
                    .thenApply(checked -> new Redelivery(deadLetter, original.location(), null)))
        .exceptionallyCompose(
            failure ->
                needsCopies(failure)
                    ? CompletableFuture.completedFuture(new Redelivery(deadLetter, null, failure))
                    : CompletableFuture.failedFuture(failure));
  }

  /** The original has expired, or the group would skip it. */
  private static boolean needsCopies(Throwable failure) {
    return LeaderRequests.hasErrorCode(failure, ErrorCode.MESSAGE_NOT_FOUND)
        || LeaderRequests.hasErrorCode(failure, ErrorCode.SUBSCRIPTION_CONFLICT);
  }

  /**
   * Plans copies instead of originals that failed with {@code failure}, if the group's members will
   * read them.
   */
  private CompletableFuture<List<Transfer>> replaceOriginals(
      List<LocatedMessage> refused, Throwable failure, boolean allowsOverlap) {
    List<DeadLetter> deadLetters = toDeadLetters(refused);
    return checkAddressees(deadLetters)
        .thenApply(
            addressees -> {
              if (!allowsOverlap) {
                checkNoOverlap(refused, addressees, failure);
              }
              return addressees;
            })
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
                                ? CompletableFuture.completedFuture(
                                    planRedeliveredCopies(refused, addressees))
                                : LeaderRequests.addAdvice(
                                    CompletableFuture.<List<Transfer>>failedFuture(failure),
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
  private CompletableFuture<List<Transfer>> planVerifiedCopies(
      List<LocatedMessage> deadLetters, List<SubscriptionTotals> subscriptions) {
    return LeaderRequests.addAdvice(
        LeaderRequests.mapEach(
            deadLetters,
            deadLetter ->
                readOriginal(deadLetter.toDeadLetter())
                    .thenApply(
                        found -> {
                          MessageDetails original =
                              verifyOriginal(
                                  deadLetter.toDeadLetter(), found.details(), subscriptions);
                          return createTransfer(
                              deadLetter,
                              found.location(),
                              DeadLetters.copyMessage(
                                  original, original.topic(), original.properties()));
                        })),
        "consumers can forge dead letters, so check this one before republishing it with --unverified");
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
    if (!original.topic().equals(deadLetter.topic())
        || !isSubscribed(deadLetter.topic(), subscriptions)) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "dead letter %s names topic '%s', but its consumer group does not receive message %s from there"
              .formatted(deadLetter.copy().messageId(), deadLetter.topic(), original.messageId()));
    }
    return original;
  }

  private CompletableFuture<LocatedMessage> readMessage(String messageId) {
    MetadataLookup usedView = view;
    return readMessage(usedView, messageId)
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
                          return readMessage(current, messageId);
                        }));
  }

  private CompletableFuture<LocatedMessage> readMessage(MetadataLookup usedView, String messageId) {
    return messages
        .readMessage(usedView, messageId, /* maxBodyBytes= */ 0)
        .thenApply(
            message ->
                new LocatedMessage(
                    message,
                    locateMessage(usedView.getMetadata().getTopic(message.topic()), message)));
  }

  /** A split leaves the messages without a key in the child that has the lowest hashes. */
  private static Location locateMessage(TopicMetadata topic, MessageDetails message) {
    DeadLetters.checkVisible(message);
    // The conversion of sealed queues changes offsets.
    UnconvertedQueues.checkNone(topic, "a dead-letter move");
    long placementHash =
        message.key().isEmpty()
            ? MetadataLookup.getQueueByIndex(topic.listQueues(), message.queue())
                    .hashRange()
                    .start()
                << Integer.SIZE
            : KeyHash.hashKey(message.key().getBytes(UTF_8));
    return new Location(
        topic.name(), topic.topicId(), placementHash, Objects.requireNonNull(message.offset()));
  }

  private CompletableFuture<LocatedMessage> readOriginal(DeadLetter deadLetter) {
    return readMessage(DeadLetters.checkOrigin(deadLetter, deadLetter.originalMessageId()));
  }

  private CompletableFuture<List<SubscriptionTotals>> listSubscriptions() {
    return new ClusterConsumerGroupAdmin(cluster).readClusterTotals(consumerGroup);
  }

  /** Fails as {@code action} would at {@code locations}, which are in one topic. */
  private CompletableFuture<Void> checkChange(
      String subscriber, Action action, List<Location> locations) {
    return locations.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : checkChange(
            view.getMetadata().getTopic(locations.get(0).topicName()),
            subscriber,
            action,
            locations);
  }

  private CompletableFuture<Void> checkChange(
      TopicMetadata topic, String subscriber, Action action, List<Location> locations) {
    Map<Integer, List<ChangeProgressRequest.QueueOffset>> offsetsByGroupId = new TreeMap<>();
    for (Location location : locations) {
      QueueRange range = topic.routeKey(location.placementHash());
      offsetsByGroupId
          .computeIfAbsent(range.groupId(), groupId -> new ArrayList<>())
          .add(
              new ChangeProgressRequest.QueueOffset(
                  range.getQueueId(location.placementHash()), location.offset()));
    }
    Function<List<ChangeProgressRequest.QueueOffset>, Call<Encodable>> callFactory =
        offsets ->
            Call.withEmptyResponse(
                FrameType.CHECK_PROGRESS_CHANGE,
                new ChangeProgressRequest(
                        new SubscriptionId(subscriber, topic.topicId()),
                        /* createsSubscription= */ subscriber.equals(RESOLVING_GROUP),
                        action,
                        offsets)
                    .withLayoutVersion(topic.layoutVersion()));
    return requests.retryAfterLayoutChange(
        LeaderRequests.runForEach(
            List.copyOf(offsetsByGroupId.entrySet()),
            group ->
                LeaderRequests.runForEach(
                    LeaderRequests.partitionList(
                        group.getValue(), ChangeProgressRequest.MAX_OFFSETS),
                    offsets -> requests.sendRequest(group.getKey(), callFactory.apply(offsets)))),
        topic,
        current -> checkChange(current, subscriber, action, locations));
  }
}
