package io.pomelo.broker.producer.attempt;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * The half messages whose node has yet to report their acknowledgement. No client knows their ids,
 * and none has begun a local transaction for them, so a rollback is always safe. A check would
 * commit one beside the retry that replaced it.
 */
final class UnacknowledgedHalves {
  /** Exceeds the time for which a node repeats its report. */
  private static final long EXPIRY_MS = 3000;

  private final BrokerContext context;
  private final TransactionService transactions;

  /**
   * In the order of their arrival. The values are this replica's monotonic times, which are not
   * replicated.
   */
  private final SequencedMap<Long, Long> applyTimesByPosition = new LinkedHashMap<>();

  private boolean isExpiryProposed;

  UnacknowledgedHalves(BrokerContext context, TransactionService transactions) {
    this.context = context;
    this.transactions = transactions;
    transactions.setCheckSuppression(applyTimesByPosition::containsKey);
    context
        .dispatcher()
        .registerCommandHandler(CommandType.EXPIRE_HALF_MESSAGES, this::applyExpiry);
  }

  void addHalfMessage(long position) {
    applyTimesByPosition.put(position, context.clock().getMonotonicMs());
  }

  /** Adds the half message at {@code position} if a move has just opened its transaction here. */
  void addImportedHalfMessage(long position) {
    if (transactions.isOpen(position)) {
      addHalfMessage(position);
    }
  }

  /** Returns the positions of the open ones. */
  List<Long> listPositions() {
    return applyTimesByPosition.keySet().stream().filter(transactions::isOpen).toList();
  }

  /** Returns whether an open transaction is at {@code position}. It then never expires. */
  boolean tryAcknowledge(long position) {
    applyTimesByPosition.remove(position);
    return transactions.isOpen(position);
  }

  /** A history that was lost may have acknowledged any of the half messages. */
  void acknowledgeAll() {
    applyTimesByPosition.clear();
  }

  void proposeDueExpiry() {
    if (isExpiryProposed
        || applyTimesByPosition.isEmpty()
        || !context.log().isLeader()
        || context.dispatcher().getFreeze().isActive()) {
      return;
    }
    long cutoffMs = context.clock().getMonotonicMs() - EXPIRY_MS;
    long lastPosition = -1;
    for (Map.Entry<Long, Long> half : applyTimesByPosition.entrySet()) {
      if (half.getValue() > cutoffMs) {
        break;
      }
      lastPosition = Math.max(lastPosition, half.getKey());
    }
    if (lastPosition >= 0) {
      long throughPosition = lastPosition;
      isExpiryProposed = true;
      context
          .proposer()
          .proposeCommand(
              CommandType.EXPIRE_HALF_MESSAGES, target -> target.writeLong(throughPosition));
    }
  }

  void onLeadershipLost() {
    isExpiryProposed = false;
  }

  Encodable captureState() {
    List<Long> positions = List.copyOf(applyTimesByPosition.keySet());
    return target -> Wire.writeList(target, positions, ByteBuf::writeLong);
  }

  void restoreState(ByteBuf source) {
    Wire.readList(source, ByteBuf::readLong).forEach(this::addHalfMessage);
  }

  private boolean applyExpiry(Command command) {
    long throughPosition = command.body().readLong();
    while (!applyTimesByPosition.isEmpty()
        && Objects.requireNonNull(applyTimesByPosition.firstEntry()).getKey() <= throughPosition) {
      transactions.rollBackTransaction(
          Objects.requireNonNull(applyTimesByPosition.pollFirstEntry()).getKey());
    }
    isExpiryProposed = false;
    return true;
  }
}
