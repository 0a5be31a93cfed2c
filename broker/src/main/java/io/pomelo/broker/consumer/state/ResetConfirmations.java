package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.CommitSource;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The clients that have started in a queue since its last reset. Any other client's offset, and any
 * that precedes its client's start, may predate the reset. From format version 4, {@link
 * ProgressChange} replaces this.
 *
 * @param firstConfirmedMs the log time of the first start
 * @param starts the requests that confirmed the latest starts, the newest first
 */
public record ResetConfirmations(long firstConfirmedMs, List<CommitSource> starts)
    implements Encodable {
  /** A queue has one reader at a time. An evicted one is told to start again. */
  private static final int MAX_CLIENTS = 4;

  /** Sequences wrap, so a start's sequence follows that of its client at about this distance. */
  private static final int SEQUENCE_WINDOW = 1 << 28;

  static ResetConfirmations decode(ByteBuf source) {
    return new ResetConfirmations(source.readLong(), Wire.readList(source, CommitSource::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeLong(firstConfirmedMs), starts);
  }

  public ResetConfirmations withStart(CommitSource start) {
    return new ResetConfirmations(
        firstConfirmedMs,
        Stream.concat(
                Stream.of(start), starts.stream().filter(other -> !other.hasSameClient(start)))
            .limit(MAX_CLIENTS)
            .toList());
  }

  /**
   * Returns the state after a commit from {@code source}, or null if it follows no start.
   *
   * @param isRewind whether an application has chosen an offset below the group's
   */
  public @Nullable ResetConfirmations admitCommit(CommitSource source, boolean isRewind) {
    CommitSource start = starts.stream().filter(source::hasSameClient).findFirst().orElse(null);
    // Once the reset has had its effect, a refusal would make the application skip messages.
    boolean isOwnOffset = isRewind && !starts.isEmpty();
    if (start == null) {
      return isOwnOffset ? withStart(source) : null;
    }
    if (source.sequence() - start.sequence() < 0) {
      return isOwnOffset && source.connectionId() != start.connectionId() ? this : null;
    }
    // A client can start before its first heartbeat has identified it.
    CommitSource updated =
        new CommitSource(
            source.clientId(),
            start.connectionId(),
            source.sequence() - start.sequence() > 2 * SEQUENCE_WINDOW
                ? source.sequence() - SEQUENCE_WINDOW
                : start.sequence());
    return updated.equals(start) ? this : withStart(updated);
  }
}
