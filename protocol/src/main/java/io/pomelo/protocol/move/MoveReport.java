package io.pomelo.protocol.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * What the source or the target of a pending move tells the controller.
 *
 * @param copiedBytes the records that the target has imported; 0 from the source
 * @param remainingBytes the target's estimate of the rest; 0 from the source
 * @param waitCause why the move does not advance, for the operator; empty if it does
 */
public record MoveReport(
    long moveId, Stage stage, long copiedBytes, long remainingBytes, String waitCause)
    implements Encodable {
  /** All stages but COPYING are committed and final, so a late report of them is still true. */
  public enum Stage {
    /** From the target, which has not learned of a handover. */
    COPYING,
    /** From the source: the target owns the shard, even if the move is being cancelled. */
    HANDED_OVER,
    /** From the target, which serves the shard. */
    ACTIVE,
    /** From the source, which has applied the cancellation and will never hand over. */
    CANCELLED
  }

  private static final List<Stage> STAGES = List.of(Stage.values());

  public MoveReport(long moveId, Stage stage) {
    this(moveId, stage, 0, 0, "");
  }

  public static MoveReport decode(ByteBuf source) {
    return new MoveReport(
        source.readLong(),
        Wire.readEnum(source, STAGES),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(moveId).writeByte(STAGES.indexOf(stage));
    Wire.writeVarLong(target, copiedBytes);
    Wire.writeVarLong(target, remainingBytes);
    Wire.writeString(target, waitCause);
  }
}
