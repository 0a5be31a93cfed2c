package io.pomelo.protocol.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * One step of an operation. No two running operations share a slot, and the steps of one slot
 * ascend, so a broker group recognizes every repeated or late step from one entry for each slot.
 *
 * @param revision the number of updates that the controller had logged for the operation
 */
public record StepId(int slot, long operationId, int revision) implements Encodable {
  public static final int SLOT_COUNT = 256;

  public StepId {
    if (slot < 0 || slot >= SLOT_COUNT) {
      throw Wire.newMalformedException(
          "slot " + slot + " is not between 0 and " + (SLOT_COUNT - 1));
    }
  }

  public static StepId decode(ByteBuf source) {
    return new StepId(Wire.readVarInt(source), Wire.readVarLong(source), Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, slot);
    Wire.writeVarLong(target, operationId);
    Wire.writeVarInt(target, revision);
  }

  /** Compares two steps of one slot. */
  public boolean isAfter(StepId other) {
    return operationId != other.operationId
        ? operationId > other.operationId
        : revision > other.revision;
  }
}
