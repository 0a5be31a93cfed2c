package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.CommitSource;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.StaleOffsets;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last change that an operator or a restore has made to a queue's progress, and the clients
 * that have learned of it. Any other client's offset may predate it.
 *
 * @param resetPosition the log position of the reset, or {@link #NO_RESET} for any other change
 * @param replayEndOffset the queue's end at the first confirmation, or {@link #UNCONFIRMED}
 * @param skips the offsets that an operator has acknowledged since the last reset
 * @param earlierStaleOffsets what pull consumers may have buffered in replays of earlier changes
 * @param clients the newest first
 */
public record ProgressChange(
    long resetPosition,
    long replayEndOffset,
    QueueProgress skips,
    StaleOffsets earlierStaleOffsets,
    List<Client> clients)
    implements Encodable {
  /** No seek follows this position, so none overrides the change. */
  public static final long NO_RESET = Long.MAX_VALUE;

  public static final QueueProgress NO_SKIPS = new QueueProgress(0, List.of());

  private static final long UNCONFIRMED = -1;

  /** A queue has one reader at a time. An evicted one is moved again. */
  private static final int MAX_CLIENTS = 4;

  /** A change whose cause is not stored, such as a restore. */
  public static final ProgressChange UNSPECIFIED =
      new ProgressChange(NO_RESET, UNCONFIRMED, NO_SKIPS, StaleOffsets.NONE, List.of());

  /**
   * A client that has learned of the change.
   *
   * @param source the request that has confirmed the change, or whose response has moved the client
   * @param isMoved whether the client has yet to pull at its new offset
   */
  public record Client(CommitSource source, boolean isMoved, StaleOffsets staleOffsets)
      implements Encodable {
    public static Client ofStart(CommitSource source) {
      return new Client(source, false, StaleOffsets.NONE);
    }

    static Client decode(ByteBuf buffer) {
      return new Client(
          CommitSource.decode(buffer), buffer.readBoolean(), StaleOffsets.decode(buffer));
    }

    @Override
    public void encode(ByteBuf target) {
      source.encode(target);
      staleOffsets.encode(target.writeBoolean(isMoved));
    }

    /** Returns whether {@code request} was sent with or after {@link #source}. */
    public boolean precedes(CommitSource request) {
      return request.sequence() - source.sequence() >= 0;
    }

    public boolean sharesConnection(CommitSource request) {
      return request.connectionId() == source.connectionId();
    }
  }

  /** Converts the state of format version 3, which lacks the replay's end. */
  static ProgressChange ofConfirmations(ResetConfirmations confirmations) {
    return new ProgressChange(
        NO_RESET,
        Long.MAX_VALUE,
        NO_SKIPS,
        StaleOffsets.NONE,
        confirmations.starts().stream().map(Client::ofStart).toList());
  }

  static ProgressChange decode(ByteBuf source) {
    return new ProgressChange(
        source.readLong(),
        source.readLong(),
        QueueProgress.decode(source),
        StaleOffsets.decode(source),
        Wire.readList(source, Client::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    skips.encode(target.writeLong(resetPosition).writeLong(replayEndOffset));
    earlierStaleOffsets.encode(target);
    Wire.writeList(target, clients);
  }

  public boolean isConfirmed() {
    return replayEndOffset != UNCONFIRMED;
  }

  /**
   * Returns the change that follows this one when the command at {@code position} applies {@code
   * action} to {@code offsets}, in a queue at {@code watermark}.
   */
  public ProgressChange createNext(
      Action action, SortedSet<Long> offsets, long watermark, long position) {
    QueueProgress nextSkips =
        switch (action) {
          case RESET -> NO_SKIPS;
          case REDELIVER -> skips.withoutOffsets(offsets);
          case ACKNOWLEDGE ->
              new QueueProgress(
                      skips.watermark(),
                      skips.ranges().stream()
                          .filter(range -> range.endOffset() >= watermark)
                          .toList())
                  .withOffsets(offsets);
        };
    // A replay has read from the watermark, and the messages from before it may still be buffered.
    StaleOffsets stale = isConfirmed() ? StaleOffsets.NONE : earlierStaleOffsets;
    for (Client client : clients) {
      if (!client.staleOffsets().isEmpty()) {
        stale =
            stale
                .spanWith(client.staleOffsets())
                .spanWith(StaleOffsets.between(watermark, watermark));
      }
    }
    return new ProgressChange(
        action == Action.RESET ? position : NO_RESET, UNCONFIRMED, nextSkips, stale, List.of());
  }

  public ProgressChange withSkips(QueueProgress newSkips) {
    return new ProgressChange(
        resetPosition, replayEndOffset, newSkips, earlierStaleOffsets, clients);
  }

  /**
   * Returns this change in the log of another broker group, which imports it at {@code position}.
   */
  ProgressChange withImportPosition(long position) {
    return new ProgressChange(
        resetPosition == NO_RESET ? NO_RESET : position,
        replayEndOffset,
        skips,
        earlierStaleOffsets,
        clients);
  }

  /** Returns this change after a confirmation in a queue that ends at {@code endOffset}. */
  public ProgressChange withConfirmation(long endOffset) {
    return new ProgressChange(
        resetPosition,
        isConfirmed() ? Math.min(replayEndOffset, endOffset) : endOffset,
        skips,
        earlierStaleOffsets,
        clients);
  }

  public ProgressChange withClient(Client client) {
    return new ProgressChange(
        resetPosition,
        replayEndOffset,
        skips,
        earlierStaleOffsets,
        Stream.concat(
                Stream.of(client),
                clients.stream().filter(other -> !other.source().hasSameClient(client.source())))
            .limit(MAX_CLIENTS)
            .toList());
  }

  public @Nullable Client findClient(CommitSource source) {
    return clients.stream()
        .filter(client -> client.source().hasSameClient(source))
        .findFirst()
        .orElse(null);
  }
}
