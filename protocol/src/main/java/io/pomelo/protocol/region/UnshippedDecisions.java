package io.pomelo.protocol.region;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.security.NamePatterns;
import java.util.List;

/**
 * The response to READ_UNSHIPPED_DECISIONS, whose body is the i64 position at which the two
 * regions' logs fork, the i64 position to read from, which is 0 for the first page, and the i32
 * group id. It has what a fenced group logged after the fork about records that both regions may
 * have, in log order.
 *
 * @param firstPosition beyond the requested one if the log no longer has that
 * @param nextPosition -1 at the end of the log
 * @param metadataVersion the base version of the first metadata update in these entries, or -1
 * @param firstTimestampMs that of the first of these entries, or -1
 */
public record UnshippedDecisions(
    long firstPosition,
    long nextPosition,
    long metadataVersion,
    long firstTimestampMs,
    List<Decision> decisions)
    implements Encodable {
  /** The ordinal is the wire value. */
  public enum Kind {
    COMMIT,
    ROLLBACK,
    CANCEL,
    /** Logged after the due time. It has had an effect only if the timer had not fired yet. */
    LATE_CANCEL;

    private static final List<Kind> KINDS = List.of(values());
  }

  /**
   * One logged decision or cancellation.
   *
   * @param id the one that the sender has received
   * @param deliverAtMs the due time of a timer
   * @param producerGroups those whose transactions the caller was permitted to decide
   */
  public record Decision(
      Kind kind, GlobalRecordId id, long deliverAtMs, NamePatterns producerGroups)
      implements Encodable {
    static Decision decode(ByteBuf source) {
      return new Decision(
          Wire.readEnum(source, Kind.KINDS),
          GlobalRecordId.decode(source),
          source.readLong(),
          NamePatterns.decode(source));
    }

    public Decision withId(GlobalRecordId newId) {
      return new Decision(kind, newId, deliverAtMs, producerGroups);
    }

    @Override
    public void encode(ByteBuf target) {
      id.encode(target.writeByte(Kind.KINDS.indexOf(kind)));
      producerGroups.encode(target.writeLong(deliverAtMs));
    }
  }

  public static UnshippedDecisions decode(ByteBuf source) {
    return new UnshippedDecisions(
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        Wire.readList(source, Decision::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(firstPosition).writeLong(nextPosition).writeLong(metadataVersion);
    Wire.writeList(target.writeLong(firstTimestampMs), decisions);
  }
}
