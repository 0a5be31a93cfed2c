package io.pomelo.rocketmq.consumer;

import io.pomelo.client.Message;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.LocatedMessage;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.FailureCopies;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.rocketmq.session.TopicFilter;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers a redelivered dead letter, which is in its key's queue, to its consumer group alone.
 *
 * <p>A client discards a message whose tag it does not subscribe to. A pull therefore stops before
 * such a copy until it is stored in the group's retry topic. Only push consumers read that, so for
 * any other it becomes a dead letter again.
 */
public final class AddressedCopies {
  private static final Logger LOGGER = LoggerFactory.getLogger(AddressedCopies.class);

  /** A forgotten copy is diverted again if it is pulled again. */
  private static final int MAX_DIVERTED_COUNT = 4096;

  /** Each diversion holds one message in memory. */
  private static final int MAX_PENDING_COUNT = 4;

  private record CopyId(long stableQueueId, long offset) {}

  private record Selection(String group, TopicFilter ordinary, TopicFilter copies)
      implements TopicFilter {
    @Override
    public boolean matches(EncodedMessage message) {
      String addressee = message.getAddressee();
      return addressee == null
          ? ordinary.matches(message)
          : addressee.equals(group) && copies.matches(message);
    }

    @Override
    public boolean selectsAll() {
      return ordinary.selectsAll();
    }
  }

  private final Gateway gateway;
  private final MessageReader reader;
  private final Function<Message, CompletableFuture<?>> copyStore;

  // Filters also run outside the event loop, so this object's lock guards both sets.
  private final Set<CopyId> pendingIds = new HashSet<>();
  private final SequencedSet<CopyId> divertedIds = new LinkedHashSet<>();

  public AddressedCopies(
      Gateway gateway, MessageReader reader, Function<Message, CompletableFuture<?>> copyStore) {
    this.gateway = gateway;
    this.reader = reader;
    this.copyStore = copyStore;
  }

  /**
   * Returns {@code filter} with the rules for copies.
   *
   * @param clientFilter what the client keeps of a response; null until its heartbeat says so
   */
  PullFilter extendFilter(Pull pull, PullFilter filter, @Nullable TopicFilter clientFilter) {
    LocalQueue queue = pull.getQueue();
    String group = pull.getGroup();
    boolean readsRetries = pull.isFromPushConsumer();
    TopicFilter blockingCopies =
        copy ->
            clientFilter == null
                || (!clientFilter.matches(copy)
                    && (filter.reserved().matches(copy)
                        || !tryDivert(queue, copy.getOffset(), group, readsRetries)));
    return new PullFilter(
        new Selection(
            group,
            filter.delivered(),
            clientFilter == null ? PullFilter.NO_MESSAGES : clientFilter),
        new Selection(group, filter.reserved(), blockingCopies),
        filter.conditionLength());
  }

  /** Returns whether the copy is stored elsewhere, and otherwise starts to store it. */
  private synchronized boolean tryDivert(
      LocalQueue queue, long offset, String group, boolean readsRetries) {
    CopyId id = new CopyId(queue.getStableId(), offset);
    if (divertedIds.contains(id)) {
      return true;
    }
    if (pendingIds.size() < MAX_PENDING_COUNT && pendingIds.add(id)) {
      var _ =
          CompletableFuture.completedFuture(queue)
              .thenComposeAsync(
                  _ -> reader.fetchRange(queue, offset, offset + 1, 1), gateway.getRuntime())
              .thenCompose(
                  range ->
                      range.messages().isEmpty()
                          ? CompletableFuture.completedFuture(false)
                          : copyStore
                              .apply(buildMessage(range.messages().getFirst(), group, readsRetries))
                              .thenApply(_ -> true))
              .whenComplete(
                  (isStored, failure) -> {
                    if (failure != null) {
                      LOGGER.warn(
                          "Consumer group '{}' waits at a redelivered dead letter of topic '{}', which cannot be copied: {}",
                          group,
                          queue.topic().name(),
                          failure.getMessage());
                    }
                    endDiversion(id, failure == null && isStored);
                  });
    }
    return false;
  }

  private static Message buildMessage(
      LocatedMessage addressed, String group, boolean readsRetries) {
    RocketMqMessage copy = addressed.getOrigin().createCopy(addressed.message(), 0);
    return readsRetries
        ? FailureCopies.buildRetry(group, copy, null, MessageRecord.NOT_DELAYED)
        : FailureCopies.buildDeadLetter(group, copy);
  }

  private synchronized void endDiversion(CopyId id, boolean isStored) {
    pendingIds.remove(id);
    if (isStored && divertedIds.add(id) && divertedIds.size() > MAX_DIVERTED_COUNT) {
      divertedIds.removeFirst();
    }
  }
}
