package io.pomelo.client.inspection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.ControllerOperations;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.metadata.MetadataChangeRequest;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Lists dead letters, and hands the plan of each change to the controller. */
public final class ClusterDeadLetterAdmin implements DeadLetterAdmin {
  /**
   * Holds the usual 10,000 dead letters. Each further part of a plan is an operation of its own.
   */
  private static final int MAX_OPERATION_BYTES = 4 << 20;

  private final ClusterClient cluster;
  private final LeaderRequests requests;
  private final ClusterMessageAdmin messages;

  public ClusterDeadLetterAdmin(ClusterClient cluster) {
    this.cluster = cluster;
    requests = new LeaderRequests(cluster);
    messages = new ClusterMessageAdmin(cluster, RESOLVING_GROUP);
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
            !DeadLetters.findDelivery(copy, RESOLVING_GROUP)
                    .map(GroupDelivery::acknowledged)
                    .orElse(false)
                && (query.topic().isEmpty()
                    || query.topic().equals(DeadLetters.toDeadLetter(copy).topic()));
    return requests
        .loadView(topic)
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
                            copies -> copies.stream().map(DeadLetters::toDeadLetter).toList()));
  }

  @Override
  public String addDeadLetter(String consumerGroup, String messageId) {
    return requests.runBlocking(() -> addDeadLetterAsync(consumerGroup, messageId));
  }

  @Override
  public CompletableFuture<String> addDeadLetterAsync(String consumerGroup, String messageId) {
    return moveMessages(
            consumerGroup, /* isAddition= */ true, planner -> planner.planAddition(messageId))
        // The dead letter's id has the cluster's prefix, as has that of its original.
        .thenApply(
            result ->
                messageId
                        .strip()
                        .substring(0, messageId.strip().indexOf('-') + 1)
                        .toLowerCase(Locale.ROOT)
                    + result);
  }

  @Override
  public void resolveDeadLetters(
      String consumerGroup, List<String> deadLetterIds, Resolution resolution) {
    requests.runBlocking(() -> resolveDeadLettersAsync(consumerGroup, deadLetterIds, resolution));
  }

  @Override
  public CompletableFuture<Void> resolveDeadLettersAsync(
      String consumerGroup, List<String> deadLetterIds, Resolution resolution) {
    return moveMessages(
            consumerGroup,
            /* isAddition= */ false,
            planner ->
                planner.planResolution(deadLetterIds.stream().distinct().toList(), resolution))
        .thenAccept(result -> {});
  }

  /** Returns the result of the last operation. */
  private CompletableFuture<String> moveMessages(
      String consumerGroup,
      boolean isAddition,
      Function<DeadLetterPlanner, CompletableFuture<List<MoveDeadLettersRequest.Transfer>>>
          planning) {
    Limits.checkName("consumer group", consumerGroup);
    return requests
        .loadView()
        .thenCompose(
            view ->
                planning
                    .apply(new DeadLetterPlanner(cluster, view, consumerGroup))
                    .exceptionallyCompose(
                        failure ->
                            CompletableFuture.failedFuture(
                                ControllerOperations.explainRefusal(failure)))
                    .thenCompose(
                        transfers -> {
                          CompletableFuture<String> result = CompletableFuture.completedFuture("");
                          for (List<MoveDeadLettersRequest.Transfer> part :
                              partitionBySize(transfers)) {
                            Function<UUID, MetadataChangeRequest> requestFactory =
                                id ->
                                    new MoveDeadLettersRequest(
                                        id,
                                        consumerGroup,
                                        isAddition,
                                        view.getMetadata().getVersion(),
                                        part);
                            result =
                                result.thenCompose(
                                    previous ->
                                        requests
                                            .getOperations()
                                            .runOperation(
                                                FrameType.MOVE_DEAD_LETTERS,
                                                consumerGroup,
                                                requestFactory));
                          }
                          return result;
                        }));
  }

  private static List<List<MoveDeadLettersRequest.Transfer>> partitionBySize(
      List<MoveDeadLettersRequest.Transfer> transfers) {
    List<List<MoveDeadLettersRequest.Transfer>> parts = new ArrayList<>();
    ByteBuf encoding = Unpooled.buffer();
    for (MoveDeadLettersRequest.Transfer transfer : transfers) {
      if (parts.isEmpty() || encoding.readableBytes() > MAX_OPERATION_BYTES) {
        parts.add(new ArrayList<>());
        encoding.clear();
      }
      parts.get(parts.size() - 1).add(transfer);
      transfer.encode(encoding);
    }
    return parts;
  }
}
