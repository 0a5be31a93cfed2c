package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to a {@link ReportFailuresRequest}.
 *
 * @param acknowledgedPositions the reported messages that an operator has acknowledged. The member
 *     continues with their successors.
 */
public record ReportFailuresResponse(List<Long> acknowledgedPositions) implements Encodable {
  public static ReportFailuresResponse decode(ByteBuf source) {
    return new ReportFailuresResponse(Wire.readList(source, ByteBuf::readLong));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, acknowledgedPositions, ByteBuf::writeLong);
  }
}
