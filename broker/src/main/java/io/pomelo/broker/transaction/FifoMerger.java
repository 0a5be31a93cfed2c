package io.pomelo.broker.transaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Joins the FIFOs that a key has in several queues when those are merged. Each queue has a
 * <i>rank</i>, which ascends with the age order of a key's messages, and is negative for a queue
 * outside the merge.
 */
public final class FifoMerger {
  /** A message that is in a FIFO, and belongs to the queue {@code queueId}. */
  public record HeldMessage(int queueId, long position, long keyHash) {}

  /** A visible message that must follow the held ones of its key in queues below {@code rank}. */
  public record DeferredMessage(int rank, long position, int checksum, ByteBuf header)
      implements Encodable {
    public static DeferredMessage decode(ByteBuf source) {
      return new DeferredMessage(
          Wire.readVarInt(source),
          source.readLong(),
          source.readInt(),
          Unpooled.wrappedBuffer(Wire.readBytes(source)));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, rank);
      Wire.writeBytes(target.writeLong(position).writeInt(checksum), ByteBufUtil.getBytes(header));
    }
  }

  private record RankedRow(int rank, int row) {}

  private final QueueTable queues;
  private final HeldMessages messages;
  private final KeyFifos fifos;
  private final TransactionMemory memory;

  FifoMerger(QueueTable queues, HeldMessages messages, KeyFifos fifos, TransactionMemory memory) {
    this.queues = queues;
    this.messages = messages;
    this.fifos = fifos;
    this.memory = memory;
  }

  /** Returns whether a decided message heads a FIFO, so that {@link #joinFifos} must wait. */
  public boolean isReleasing() {
    return fifos.hasReleasableMessage();
  }

  /** Returns the most messages that one merge may defer now. */
  public int getMaxDeferredCount() {
    return (int) Math.min(TransactionService.MAX_KEY_BACKLOG, memory.countFreeMessages());
  }

  /** Lists the messages in FIFOs whose queue id passes {@code filter}, in no particular order. */
  public List<HeldMessage> listHeldMessages(IntPredicate filter) {
    return streamFifoRows()
        .filter(row -> filter.test(resolveQueue(row)))
        .mapToObj(
            row ->
                new HeldMessage(
                    resolveQueue(row), messages.getPosition(row), messages.getKeyHash(row)))
        .toList();
  }

  /**
   * Rebuilds, during apply, the FIFOs of the merged queues in the order of the ranks. A deferred
   * message precedes the held ones of its rank.
   *
   * @param change may change the order keys of these queues' messages
   */
  public void joinFifos(
      IntUnaryOperator rankOfQueue, List<DeferredMessage> deferred, Runnable change) {
    List<RankedRow> rows = new ArrayList<>();
    for (DeferredMessage message : deferred) {
      int row = messages.addMessage(message.header(), 0, message.position(), message.checksum());
      messages.setState(row, HeldMessages.State.DELIVERABLE);
      memory.countWaitingMessage(row, 1);
      rows.add(new RankedRow(message.rank(), row));
    }
    // Row numbers differ between replicas, and order keys do not.
    long[] orderKeys =
        streamFifoRows()
            .filter(row -> rankOfQueue.applyAsInt(resolveQueue(row)) >= 0)
            .mapToLong(fifos::getOrderKey)
            .distinct()
            .sorted()
            .toArray();
    for (long orderKey : orderKeys) {
      fifos
          .removeFifo(orderKey)
          .forEach(row -> rows.add(new RankedRow(rankOfQueue.applyAsInt(resolveQueue(row)), row)));
    }
    change.run();
    rows.sort(Comparator.comparingInt(RankedRow::rank));
    rows.forEach(ranked -> fifos.appendImportedMessage(ranked.row()));
  }

  private IntStream streamFifoRows() {
    return IntStream.range(0, messages.getRowLimit())
        .filter(row -> messages.getSize(row) > 0 && messages.isInFifo(row));
  }

  private int resolveQueue(int row) {
    return queues
        .getResolver()
        .resolveQueue(
            messages.getQueueId(row), messages.getPosition(row), messages.getKeyHash(row));
  }
}
