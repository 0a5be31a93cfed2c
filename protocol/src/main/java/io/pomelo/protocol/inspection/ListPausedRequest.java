package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * LIST_PAUSED_SUBSCRIPTIONS: asks a broker group's leader for the cluster's paused subscriptions.
 * It needs format version 4.
 *
 * @param consumerGroup empty for all groups
 */
public record ListPausedRequest(String consumerGroup, long requiredMetadataVersion)
    implements Encodable {
  /**
   * An item of the response.
   *
   * @param hasOwners whether a member has yet to release a queue in the answering broker group
   */
  public record PausedSubscription(SubscriptionId id, boolean hasOwners) implements Encodable {
    public static PausedSubscription decode(ByteBuf source) {
      return new PausedSubscription(SubscriptionId.decode(source), source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      id.encode(target);
      target.writeBoolean(hasOwners);
    }
  }

  public static ListPausedRequest decode(ByteBuf source) {
    return new ListPausedRequest(Wire.readString(source), Wire.readVarLong(source));
  }

  public static List<PausedSubscription> decodeResponse(ByteBuf source) {
    return Wire.readList(source, PausedSubscription::decode);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    Wire.writeVarLong(target, requiredMetadataVersion);
  }
}
