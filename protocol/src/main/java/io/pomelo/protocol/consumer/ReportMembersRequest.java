package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.SubscriptionId;
import java.util.List;

/**
 * REPORT_MEMBERS: tells a replica how many consumers without a membership are connected to its
 * node. It replaces the previous report, and is not replicated. The response is empty.
 *
 * @param topicIds the topics of all these consumers, including broadcast ones
 */
public record ReportMembersRequest(List<MemberCount> counts, List<Integer> topicIds)
    implements Encodable {
  public static final int MAX_COUNTS = 1 << 16;

  /** The consumers of one subscription. */
  public record MemberCount(SubscriptionId subscription, int count) implements Encodable {
    static MemberCount decode(ByteBuf source) {
      return new MemberCount(SubscriptionId.decode(source), Wire.readVarInt(source));
    }

    @Override
    public void encode(ByteBuf target) {
      subscription.encode(target);
      Wire.writeVarInt(target, count);
    }
  }

  public static ReportMembersRequest decode(ByteBuf source) {
    return new ReportMembersRequest(
        Wire.readList(source, MAX_COUNTS, MemberCount::decode),
        Wire.readList(source, MAX_COUNTS, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, counts);
    Wire.writeList(target, topicIds, Wire::writeVarInt);
  }
}
