package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/** The response to READ_CLOCK. */
public record ClockReading(LeaderTime time, int groupFormatVersion) implements Encodable {
  public static ClockReading decode(ByteBuf source) {
    return new ClockReading(LeaderTime.decode(source), source.readUnsignedByte());
  }

  @Override
  public void encode(ByteBuf target) {
    time.encode(target);
    target.writeByte(groupFormatVersion);
  }
}
