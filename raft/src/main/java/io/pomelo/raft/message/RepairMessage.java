package io.pomelo.raft.message;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.repair.DataCopy;

/** Fetches a copy of damaged data. These messages are valid in any term and role. */
public sealed interface RepairMessage extends PeerMessage {
  /**
   * Asks the store {@code storeName} for a copy; {@code range} extends to the end of the message.
   */
  record RepairRequest(long requestId, String storeName, ByteBuf range) implements RepairMessage {
    @Override
    public MessageType getType() {
      return MessageType.REPAIR_REQUEST;
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeString(target.writeLong(requestId), storeName);
      target.writeBytes(range.slice());
    }

    static RepairRequest decode(ByteBuf source) {
      return new RepairRequest(
          source.readLong(), Wire.readString(source), source.readSlice(source.readableBytes()));
    }
  }

  /** Responds to a {@link RepairRequest}. */
  record RepairResponse(long requestId, DataCopy copy) implements RepairMessage {
    @Override
    public MessageType getType() {
      return MessageType.REPAIR_RESPONSE;
    }

    @Override
    public void encode(ByteBuf target) {
      copy.encode(target.writeLong(requestId));
    }

    static RepairResponse decode(ByteBuf source) {
      return new RepairResponse(source.readLong(), DataCopy.decode(source));
    }
  }
}
