package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to NARROW_KEY_SEARCH.
 *
 * @param hasOnlyOrderKeys whether the topic has no other keys, so that FIND_MESSAGES finds all
 *     matches; {@code ranges} is then empty
 * @param startOffset the response covers the requested offsets from this one on
 * @param ranges the offsets that may have the key, including all that are not indexed, ascending
 */
public record KeyCandidates(boolean hasOnlyOrderKeys, long startOffset, List<OffsetRange> ranges)
    implements Encodable {
  public static KeyCandidates decode(ByteBuf source) {
    return new KeyCandidates(
        source.readBoolean(),
        Wire.readVarLong(source),
        Wire.readList(
            source, buffer -> new OffsetRange(Wire.readVarLong(buffer), Wire.readVarLong(buffer))));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target.writeBoolean(hasOnlyOrderKeys), startOffset);
    Wire.writeList(
        target,
        ranges,
        (buffer, range) -> {
          Wire.writeVarLong(buffer, range.startOffset());
          Wire.writeVarLong(buffer, range.endOffset());
        });
  }
}
