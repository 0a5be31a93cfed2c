package io.pomelo.raft.message;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.node.CommitPoint;
import java.util.List;
import java.util.UUID;

/**
 * Lists the committed log prefix that each voter is known to have stored.
 *
 * @param boundaries those of the sender's committed log; empty before release 0.3.0
 */
public record HistoryUpdate(
    boolean isResponseRequired, List<StoredPrefix> prefixes, List<TermBoundary> boundaries)
    implements PeerMessage {
  /**
   * In the committed log, {@code previousTerm} ends and {@code nextTerm} begins at a position.
   *
   * @param firstChecksum that of the first entry of {@code nextTerm}, or 0 if it is unknown
   */
  public record TermBoundary(long position, long previousTerm, long nextTerm, int firstChecksum)
      implements Encodable {
    /** Returns whether {@code other} begins the same term in another history. */
    public boolean conflictsWith(TermBoundary other) {
      return nextTerm == other.nextTerm
          && (position != other.position
              || (firstChecksum != other.firstChecksum
                  && firstChecksum != 0
                  && other.firstChecksum != 0));
    }

    /** Returns whether no log can have both this boundary and {@code point}. */
    public boolean conflictsWith(CommitPoint point) {
      return point.endPosition() > position ? point.term() < nextTerm : point.term() > previousTerm;
    }

    @Override
    public void encode(ByteBuf target) {
      target
          .writeLong(position)
          .writeLong(previousTerm)
          .writeLong(nextTerm)
          .writeInt(firstChecksum);
    }

    /** Decodes a list that is the last field of {@code source}, and may be absent. */
    public static List<TermBoundary> decodeOptionalList(ByteBuf source) {
      return source.isReadable()
          ? Wire.readList(
              source,
              _ ->
                  new TermBoundary(
                      source.readLong(), source.readLong(), source.readLong(), source.readInt()))
          : List.of();
    }
  }

  /**
   * The directory has stored the log up to {@code endPosition}, which ends an entry of {@code
   * term}.
   */
  public record StoredPrefix(UUID directoryId, long term, long endPosition) implements Encodable {
    @Override
    public void encode(ByteBuf target) {
      Wire.writeUuid(target, directoryId);
      target.writeLong(term).writeLong(endPosition);
    }

    public CommitPoint toCommitPoint() {
      return new CommitPoint(term, endPosition);
    }

    public static StoredPrefix decode(ByteBuf source) {
      return new StoredPrefix(Wire.readUuid(source), source.readLong(), source.readLong());
    }
  }

  /** Returns whether this history lacks {@code commit} of a log with {@code localBoundaries}. */
  public boolean lacksCommit(CommitPoint commit, List<TermBoundary> localBoundaries) {
    return boundaries.stream()
        .anyMatch(
            boundary ->
                boundary.conflictsWith(commit)
                    || localBoundaries.stream()
                        .anyMatch(
                            local ->
                                local.nextTerm() == commit.term()
                                    && boundary.conflictsWith(local)));
  }

  @Override
  public MessageType getType() {
    return MessageType.HISTORY_UPDATE;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeBoolean(isResponseRequired), prefixes);
    Wire.writeList(target, boundaries);
  }

  static HistoryUpdate decode(ByteBuf source) {
    return new HistoryUpdate(
        source.readBoolean(),
        Wire.readList(source, StoredPrefix::decode),
        TermBoundary.decodeOptionalList(source));
  }
}
