package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;

/** The response to READ_CLOCK. Release 0.2.0 neither sends nor reads {@code groupFormatVersion}. */
public record ClockReading(LeaderTime time, int groupFormatVersion) implements Encodable {
  public static ClockReading decode(ByteBuf source) {
    return new ClockReading(LeaderTime.decode(source), FormatVersion.readOptional(source));
  }

  @Override
  public void encode(ByteBuf target) {
    time.encode(target);
    target.writeByte(groupFormatVersion);
  }
}
