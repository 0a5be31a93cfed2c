package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * What all broker groups share of one consumer group's subscription to one topic.
 *
 * @param startMs the time of the start by the controller's clocks, or 0 if it is unknown
 * @param tags with {@code conditionHash}, the filter of the last members that changed it
 * @param createdVersion distinguishes the subscription from a deleted one with the same name
 * @param version that of the last change
 */
public record SubscriptionMetadata(
    StartPolicy start,
    long startMs,
    List<String> tags,
    long conditionHash,
    long createdVersion,
    long version)
    implements Encodable {
  /** Starts that are no further apart count as one, since a consumer joins its groups in turn. */
  private static final long MAX_START_SPREAD_MS = 1000;

  private static final int FIXED_BYTES = 48;
  private static final int TAG_BYTES = 16;

  public static SubscriptionMetadata decode(ByteBuf source) {
    return new SubscriptionMetadata(
        StartPolicy.decode(source),
        Wire.readVarLong(source),
        Wire.readList(source, Wire::readString),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source));
  }

  /** Returns whether {@code other} skips messages that this start delivers. */
  public boolean startsBefore(SubscriptionMetadata other) {
    return other.start.skipsMessages()
        && (!start.skipsMessages() || startMs < other.startMs - MAX_START_SPREAD_MS);
  }

  public boolean hasFilter(List<String> otherTags, long otherConditionHash) {
    return tags.equals(otherTags) && conditionHash == otherConditionHash;
  }

  /** Returns an upper bound of the encoded size, with the name of {@code consumerGroup}. */
  long computeSizeBytes(String consumerGroup) {
    return FIXED_BYTES
        + ByteBufUtil.utf8Bytes(consumerGroup)
        + tags.stream().mapToLong(tag -> TAG_BYTES + ByteBufUtil.utf8Bytes(tag)).sum();
  }

  @Override
  public void encode(ByteBuf target) {
    start.encode(target);
    Wire.writeVarLong(target, startMs);
    Wire.writeList(target, tags, Wire::writeString);
    Wire.writeVarLong(target, conditionHash);
    Wire.writeVarLong(target, createdVersion);
    Wire.writeVarLong(target, version);
  }
}
