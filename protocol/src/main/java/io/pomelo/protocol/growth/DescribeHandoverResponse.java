package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** Has one element for each queue of a {@link DescribeHandoverRequest}, in the same order. */
public record DescribeHandoverResponse(List<HandoverState> queues) implements Encodable {
  public static DescribeHandoverResponse decode(ByteBuf source) {
    return new DescribeHandoverResponse(Wire.readList(source, HandoverState::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, queues);
  }
}
