package io.pomelo.broker.transaction;

import static io.pomelo.broker.transaction.RowPool.NO_ROW;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.queue.RelocatedRecords;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the half messages that take their position at the commit from sealed queues to their keys'
 * open queues in this group. A sealed queue precedes the messages that were sent before that
 * commit.
 */
final class HalfMessageRelocator {
  private record Move(int message, int queueId) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final OpenTransactions transactions;
  private final HeldMessages messages;
  private final RelocatedRecords relocations;

  HalfMessageRelocator(
      BrokerContext context,
      QueueTable queues,
      OpenTransactions transactions,
      HeldMessages messages) {
    this.context = context;
    this.queues = queues;
    this.transactions = transactions;
    this.messages = messages;
    relocations = queues.getRelocations();
  }

  /** Runs during the apply of each metadata update. */
  void relocateMessages() {
    if (context.log().getFormatVersion() < FormatVersion.V3
        || !queues.getSeals().hasSealedQueues()) {
      return;
    }
    long commandPosition = context.dispatcher().getCommandPosition();
    Set<Long> heldPositions =
        IntStream.range(0, messages.getRowLimit())
            .filter(row -> messages.getSize(row) > 0)
            .mapToLong(messages::getPosition)
            .filter(relocations::containsRecord)
            .boxed()
            .collect(Collectors.toSet());
    relocations.removeObsoleteRecords(queues, heldPositions::contains, commandPosition);
    for (int transaction = transactions.getOldest();
        transaction != NO_ROW;
        transaction = transactions.getNext(transaction)) {
      relocateTransaction(transaction, commandPosition);
    }
  }

  /** At the limit, moves none of the messages, since they may share a key. */
  private void relocateTransaction(int transaction, long commandPosition) {
    List<Move> moves = new ArrayList<>();
    int addedCount = 0;
    for (int message = transactions.getFirstMessage(transaction);
        message != NO_ROW;
        message = messages.getNextInTransaction(message)) {
      Move move = findMove(message);
      if (move != null) {
        moves.add(move);
        addedCount += relocations.containsRecord(messages.getPosition(message)) ? 0 : 1;
      }
    }
    if (addedCount <= relocations.getFreeCount()) {
      for (Move move : moves) {
        messages.setQueueId(move.message(), move.queueId());
        relocations.relocateRecord(
            messages.getPosition(move.message()), move.queueId(), commandPosition);
      }
    }
  }

  private @Nullable Move findMove(int message) {
    int queueId = messages.getQueueId(message);
    long keyHash = messages.getKeyHash(message);
    if (messages.isInFifo(message)
        || messages.isDelayed(message)
        || keyHash == KeyHash.NO_KEY
        || !queues.getSeals().isSealed(queueId)) {
      return null;
    }
    TopicMetadata topic = queues.findTopic(queueId, messages.getPosition(message));
    QueueMetadata queue = topic == null ? null : topic.findQueue(context.groupId(), queueId);
    // A sender may have selected a queue other than its key's.
    if (topic == null
        || queue == null
        || !queue.hashRange().contains(KeyHash.getRoutingHash(keyHash))) {
      return null;
    }
    QueueRange range = topic.routeKey(keyHash);
    return range.groupId() != context.groupId()
        ? null
        : new Move(message, range.getQueueId(keyHash));
  }
}
