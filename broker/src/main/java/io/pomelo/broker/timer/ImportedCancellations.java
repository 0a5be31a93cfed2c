package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.storage.schedule.ScheduleStore;
import io.pomelo.storage.schedule.TimerHistory;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cancellations that the source of a move has applied after their timers were copied. They name
 * the source's records, so they stay in this replicated set until the leader has found the copies.
 * Meanwhile firing stops before the earliest of them.
 */
public final class ImportedCancellations implements Encodable {
  private static final int ENTRY_BYTES = 96;
  private static final int MAX_COMMAND_ENTRIES = 4096;

  private record Cancellation(long dueMs, GlobalRecordId id, long moveId) implements Encodable {
    static final Comparator<Cancellation> ORDER =
        Comparator.comparingLong(Cancellation::dueMs)
            .thenComparingLong(cancellation -> cancellation.id().recordId())
            .thenComparingLong(Cancellation::moveId);

    static Cancellation decode(ByteBuf source) {
      return new Cancellation(source.readLong(), GlobalRecordId.decode(source), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      id.encode(target.writeLong(dueMs));
      target.writeLong(moveId);
    }
  }

  /** A cancellation, with the positions of the pending timers that it names. */
  private record Resolution(Cancellation cancellation, List<Long> positions) implements Encodable {
    static Resolution decode(ByteBuf source) {
      return new Resolution(Cancellation.decode(source), Wire.readList(source, ByteBuf::readLong));
    }

    @Override
    public void encode(ByteBuf target) {
      cancellation.encode(target);
      Wire.writeList(target, positions, ByteBuf::writeLong);
    }
  }

  private final BrokerContext context;
  private final ScheduleStore store;
  private final NavigableSet<Cancellation> cancellations = new TreeSet<>(Cancellation.ORDER);

  /** Present while this replica leads. */
  private @Nullable ArrayDeque<Resolution> unproposedResolutions;

  ImportedCancellations(BrokerContext context, ScheduleStore store) {
    this.context = context;
    this.store = store;
    context
        .dispatcher()
        .registerCommandHandler(CommandType.RESOLVE_CANCELLATIONS, this::applyResolutions);
  }

  void restoreState(ByteBuf source) {
    cancellations.addAll(Wire.readList(source, Cancellation::decode));
    context.memory().addBytes(MemoryUse.MOVES, getMemoryBytes());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, cancellations);
  }

  /** Returns the bytes that this class has accounted. */
  public long getMemoryBytes() {
    return (long) ENTRY_BYTES * cancellations.size();
  }

  /** Adds a cancellation during apply, after the timer that it may name was imported. */
  public void addCancellation(long moveId, GlobalRecordId id, long dueMs) {
    Cancellation cancellation = new Cancellation(dueMs, id, moveId);
    if (store.hasPendingBucketBy(dueMs) && cancellations.add(cancellation)) {
      context.memory().addBytes(MemoryUse.MOVES, ENTRY_BYTES);
      findCopies(cancellation);
    }
  }

  /**
   * Returns whether every unresolved cancellation belongs to a move that {@code filter} selects.
   */
  public boolean areAllOfMoves(LongPredicate filter) {
    return cancellations.stream().allMatch(cancellation -> filter.test(cancellation.moveId()));
  }

  /** Returns the latest due time that may fire. It is replicated. */
  long getFiringLimitMs() {
    return cancellations.isEmpty() ? Long.MAX_VALUE : cancellations.first().dueMs() - 1;
  }

  void onLeadershipGained() {
    unproposedResolutions = new ArrayDeque<>();
    cancellations.forEach(this::findCopies);
  }

  void onLeadershipLost() {
    unproposedResolutions = null;
  }

  void proposeResolutions() {
    ArrayDeque<Resolution> unproposed = unproposedResolutions;
    if (unproposed != null && !unproposed.isEmpty()) {
      List<Resolution> resolutions =
          Stream.generate(unproposed::remove)
              .limit(Math.min(unproposed.size(), MAX_COMMAND_ENTRIES))
              .toList();
      context
          .proposer()
          .proposeCommand(
              CommandType.RESOLVE_CANCELLATIONS, target -> Wire.writeList(target, resolutions));
    }
  }

  private void findCopies(Cancellation cancellation) {
    ArrayDeque<Resolution> unproposed = unproposedResolutions;
    if (unproposed != null) {
      store.findTimers(
          cancellation.dueMs(),
          /* position= */ -1,
          cancellation.id(),
          found ->
              unproposed.add(
                  new Resolution(
                      cancellation,
                      found.stream()
                          .filter(history -> history.state() == TimerHistory.State.PENDING)
                          .map(history -> history.timer().position())
                          .toList())));
    }
  }

  private boolean applyResolutions(Command command) {
    if (!store.hasCapacity()) {
      return false;
    }
    for (Resolution resolution : Wire.readList(command.body(), Resolution::decode)) {
      if (cancellations.remove(resolution.cancellation())) {
        context.memory().addBytes(MemoryUse.MOVES, -ENTRY_BYTES);
        resolution
            .positions()
            .forEach(position -> store.cancelTimer(resolution.cancellation().dueMs(), position));
      }
    }
    return true;
  }
}
