package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * EXCHANGE_FILTERS: reports the filters of one node's RocketMQ consumers. The response lists those
 * of all nodes.
 *
 * @param declared the filters to add or renew
 * @param released the filters that their members have withdrawn
 */
public record ExchangeFiltersRequest(
    String consumerGroup, List<MemberFilter> declared, List<MemberFilter> released)
    implements Encodable {
  /** A filter lasts this long without a renewal, which exceeds two heartbeat intervals. */
  public static final long LEASE_MS = 65_000;

  /** One member's filter of one topic. */
  public record MemberFilter(String topic, String type, String text) implements Encodable {
    public static List<MemberFilter> decodeList(ByteBuf source) {
      return Wire.readList(source, MemberFilter::decode);
    }

    private static MemberFilter decode(ByteBuf source) {
      return new MemberFilter(
          Wire.readString(source), Wire.readString(source), Wire.readString(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeString(target, topic);
      Wire.writeString(target, type);
      Wire.writeString(target, text);
    }
  }

  public static ExchangeFiltersRequest decode(ByteBuf source) {
    return new ExchangeFiltersRequest(
        Wire.readString(source), MemberFilter.decodeList(source), MemberFilter.decodeList(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    Wire.writeList(target, declared);
    Wire.writeList(target, released);
  }
}
