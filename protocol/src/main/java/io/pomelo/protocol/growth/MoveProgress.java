package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * A move that is planned or running.
 *
 * @param topic empty for a co-located shard
 * @param remainingMs the time that copying the rest takes at the rate so far, or {@link
 *     #UNKNOWN_TIME}
 */
public record MoveProgress(
    int shardId,
    String topic,
    int sourceGroupId,
    int targetGroupId,
    State state,
    long copiedBytes,
    long remainingBytes,
    long remainingMs)
    implements Encodable {
  public static final long UNKNOWN_TIME = -1;

  /** The position in this list is the wire value. */
  public enum State {
    PLANNED,
    COPYING,
    CANCELLING,
    HANDED_OVER
  }

  private static final List<State> STATES = List.of(State.values());

  public static MoveProgress decode(ByteBuf source) {
    return new MoveProgress(
        Wire.readVarInt(source),
        Wire.readString(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readEnum(source, STATES),
        source.readLong(),
        source.readLong(),
        source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, shardId);
    Wire.writeString(target, topic);
    Wire.writeVarInt(target, sourceGroupId);
    Wire.writeVarInt(target, targetGroupId);
    target
        .writeByte(STATES.indexOf(state))
        .writeLong(copiedBytes)
        .writeLong(remainingBytes)
        .writeLong(remainingMs);
  }
}
