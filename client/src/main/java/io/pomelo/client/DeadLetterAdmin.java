package io.pomelo.client;

import io.pomelo.protocol.inspection.SubscriptionId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lists, adds and resolves the dead letters of consumer groups. It is thread-safe. The controller
 * carries out each change, and finishes it even if the caller dies or gets a TIMEOUT that names the
 * operation. A change needs format version 4.
 */
public interface DeadLetterAdmin {
  /**
   * The consumer group whose acknowledgements mark dead letters as resolved, which lets them
   * expire.
   */
  String RESOLVING_GROUP = SubscriptionId.RESOLVING_GROUP;

  /** What happens to a dead letter that is resolved. */
  enum Resolution {
    /**
     * The message is delivered again to this group only, as its original or as a copy in its key's
     * queue. A message with a key is refused if neither is possible: its original has expired or is
     * filtered and the group has consumers of release 0.3, or its topic drops backlog and the group
     * is stopped.
     */
    REDELIVER,
    /**
     * A new message with the same content is sent to the original's topic, for all groups.
     * Consumers can forge dead letters, so a secured cluster requires a retained original in a
     * topic that the group subscribes to.
     */
    REPUBLISH,
    DISCARD,
    /**
     * Like {@link #REPUBLISH}, but trusts the dead letter's content. On a secured cluster, the
     * consumer group must still subscribe to the topic that it names.
     */
    REPUBLISH_UNVERIFIED,
    /**
     * Like {@link #REDELIVER}, but uses the group's retry topic where that is refused. The message
     * may then be handled at the same time as another of its key.
     */
    REDELIVER_UNORDERED
  }

  /**
   * Returns the oldest {@code maxCount} unresolved dead letters. The topic of {@code query} selects
   * by the original's topic, and its time range by the time of dead-lettering.
   */
  List<DeadLetter> listDeadLetters(String consumerGroup, MessageQuery query, int maxCount);

  CompletableFuture<List<DeadLetter>> listDeadLettersAsync(
      String consumerGroup, MessageQuery query, int maxCount);

  /**
   * Copies an unacknowledged message to the group's dead-letter topic, then acknowledges it for the
   * group, which unblocks its key. The group's members need not be running.
   *
   * @return the id of the dead letter
   */
  String addDeadLetter(String consumerGroup, String messageId);

  CompletableFuture<String> addDeadLetterAsync(String consumerGroup, String messageId);

  /**
   * Resolves dead letters, which are then no longer listed. Repeating a call repeats the delivery.
   */
  void resolveDeadLetters(String consumerGroup, List<String> deadLetterIds, Resolution resolution);

  CompletableFuture<Void> resolveDeadLettersAsync(
      String consumerGroup, List<String> deadLetterIds, Resolution resolution);
}
