package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.Locale;

/**
 * Something that keeps shards from moving, or sealed queues or a group from being removed.
 *
 * @param topic empty unless the cause concerns one topic
 * @param description names the amount, and the consumer group, node or due time concerned
 */
public record GrowthWait(int groupId, Cause cause, String topic, String description)
    implements Encodable {
  /** The position in this list is the wire value. */
  public enum Cause {
    GROUP_UNAVAILABLE,
    LIMIT_EXCEEDED,
    CONTROLLER_MEMBER,
    OPEN_TRANSACTIONS,
    UNACKNOWLEDGED_MESSAGES,
    PENDING_TIMERS,
    RETENTION,
    FORMAT_VERSION,
    SEALED_QUEUES,
    MOVE,
    HISTORY,
    MERGE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final List<Cause> CAUSES = List.of(Cause.values());

  public static GrowthWait decode(ByteBuf source) {
    return new GrowthWait(
        Wire.readVarInt(source),
        Wire.readEnum(source, CAUSES),
        Wire.readString(source),
        Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    Wire.writeString(target.writeByte(CAUSES.indexOf(cause)), topic);
    Wire.writeString(target, description);
  }

  /** Returns whether a client of release 0.3.0 can decode the cause. */
  boolean hasOriginalCause() {
    return cause.compareTo(Cause.RETENTION) <= 0;
  }
}
