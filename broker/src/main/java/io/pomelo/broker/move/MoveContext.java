package io.pomelo.broker.move;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.history.HistoryService;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.MoveParticipant;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.broker.shard.SourceQueues;
import io.pomelo.broker.timer.TimerMoves;
import io.pomelo.broker.transaction.TransactionMoves;
import java.util.SequencedMap;

/**
 * What both sides of a move use.
 *
 * @param participants by the name under which their state is sent, in the order of their calls
 */
record MoveContext(
    BrokerContext broker,
    QueueTable queues,
    HistoryService history,
    TimerMoves timers,
    TransactionMoves transactions,
    ShardOwnership ownership,
    PendingMoves pendingMoves,
    SequencedMap<String, MoveParticipant> participants) {
  long getMonotonicMs() {
    return broker.clock().getMonotonicMs();
  }

  /** Returns the record id of the command that is being, or was last, applied. */
  long getCommandId() {
    return broker.recordIds().toId(broker.dispatcher().getCommandPosition());
  }

  SourceQueues createSourceQueues(PendingMove move) {
    return new SourceQueues(queues, move.shard());
  }
}
