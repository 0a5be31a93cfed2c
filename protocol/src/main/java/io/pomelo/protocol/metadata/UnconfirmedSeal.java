package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * A move that was published although its source group may not have applied it. That group may
 * therefore still accept sends for the moved keys, and no other group may.
 *
 * @param version the metadata version that seals the queues
 */
public record UnconfirmedSeal(int groupId, long version) implements Encodable {
  static UnconfirmedSeal decode(ByteBuf source) {
    return new UnconfirmedSeal(source.readInt(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(groupId).writeLong(version);
  }

  /** Returns whether {@code range} of {@code topic} has keys that the source group may accept. */
  public boolean blocksRange(TopicMetadata topic, QueueRange range) {
    return range.groupId() != groupId
        && range.openedVersion() >= version
        && topic.sealedRanges().stream()
            .anyMatch(
                other ->
                    other.sealedVersion() == version
                        && other.hashRange().findOverlap(range.hashRange()) != null);
  }
}
