package io.pomelo.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lists, adds and resolves the dead letters of consumer groups. It is thread-safe. */
public interface DeadLetterAdmin {
  /**
   * The consumer group whose acknowledgements mark dead letters as resolved. From the first
   * resolution on, its subscription retains the unresolved ones.
   */
  String RESOLVING_GROUP = "%OPERATOR%";

  /** What happens to a dead letter that is resolved. */
  enum Resolution {
    /** The original, which must still be retained, is delivered again to this group only. */
    REDELIVER,
    /** A new message with the same content is sent to the original's topic, for all groups. */
    REPUBLISH,
    DISCARD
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
