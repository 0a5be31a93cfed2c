package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What the verification of a segment needs once its neighbors are deleted. Its <i>edges</i> are the
 * parts of the entries that it shares with them.
 *
 * @param entriesOffset the end of the first edge, and the start of the whole entries
 * @param tailOffset the end of the whole entries, and the start of the second edge
 * @param term the term of all whole entries
 * @param edgeChecksum the unsigned CRC32C of both edges
 */
public record SegmentLayout(
    long basePosition, long size, long entriesOffset, long tailOffset, long term, long edgeChecksum)
    implements Encodable {

  public SegmentLayout {
    if (basePosition < 0
        || size <= 0
        || basePosition % size != 0
        || entriesOffset < 0
        || entriesOffset > tailOffset
        || tailOffset > size) {
      throw Wire.newMalformedException(
          "segment of "
              + size
              + " bytes at position "
              + basePosition
              + " cannot have entries from offset "
              + entriesOffset
              + " to "
              + tailOffset);
    }
  }

  public static SegmentLayout decode(ByteBuf source) {
    return new SegmentLayout(
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    listFields().forEach(target::writeLong);
  }

  /** The inverse of {@link #formatFields}. */
  public static SegmentLayout parseFields(String text) {
    ByteBuf fields = Unpooled.buffer();
    Arrays.stream(text.split("-")).mapToLong(Long::parseLong).forEach(fields::writeLong);
    return decode(fields);
  }

  /** Returns the fields as decimal numbers between hyphens. */
  public String formatFields() {
    return listFields().stream().map(String::valueOf).collect(Collectors.joining("-"));
  }

  public long getEndPosition() {
    return basePosition + size;
  }

  private List<Long> listFields() {
    return List.of(basePosition, size, entriesOffset, tailOffset, term, edgeChecksum);
  }
}
