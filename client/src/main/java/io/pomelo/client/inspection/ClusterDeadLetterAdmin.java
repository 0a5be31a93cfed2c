package io.pomelo.client.inspection;

import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.GroupDelivery;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lists dead letters, and gives each change its own {@link DeadLetterMover}. */
public final class ClusterDeadLetterAdmin implements DeadLetterAdmin {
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
    return useMover(consumerGroup, mover -> mover.addDeadLetter(messageId));
  }

  @Override
  public void resolveDeadLetters(
      String consumerGroup, List<String> deadLetterIds, Resolution resolution) {
    requests.runBlocking(() -> resolveDeadLettersAsync(consumerGroup, deadLetterIds, resolution));
  }

  @Override
  public CompletableFuture<Void> resolveDeadLettersAsync(
      String consumerGroup, List<String> deadLetterIds, Resolution resolution) {
    return useMover(
        consumerGroup,
        mover -> mover.resolveDeadLetters(deadLetterIds.stream().distinct().toList(), resolution));
  }

  private <T extends @Nullable Object> CompletableFuture<T> useMover(
      String consumerGroup, Function<DeadLetterMover, CompletableFuture<T>> operation) {
    Limits.checkName("consumer group", consumerGroup);
    Producer producer =
        new BatchingProducer(
            cluster,
            ProducerOptions.DEFAULT
                .withBlockWhenFull(false)
                .withSendTimeout(cluster.getRequestTimeout()));
    return requests
        .loadView()
        .thenCompose(
            view -> operation.apply(new DeadLetterMover(cluster, view, producer, consumerGroup)))
        .whenComplete(
            (result, failure) -> {
              var unused = producer.closeAsync();
            });
  }
}
