package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Checksums;
import io.pomelo.protocol.Encodable;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileFormat;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Ends each half of a marker slot, within one sector. It distinguishes a torn slot from a damaged
 * one: a power loss leaves some sectors with their previous content, and damage does not.
 *
 * @param replacedChecksums for each of {@link #BODY_SECTORS}, the checksum of its previous content,
 *     or the complement of that if the write does not change the sector
 */
record MarkerTrailer(SyncMarker marker, List<Integer> replacedChecksums) implements Encodable {
  static final FileFormat FORMAT = new FileFormat("PMRT", 1);

  private static final int SECTOR_SIZE = 512;

  /** The sectors of a slot that contain no trailer. */
  private static final List<Integer> BODY_SECTORS = List.of(0, 1, 2, 4, 5, 6);

  static final int ENCODED_SIZE =
      FileFormat.HEADER_SIZE + SyncMarker.ENCODED_SIZE + BODY_SECTORS.size() * Integer.BYTES;

  /** The offsets of the two trailers in a slot. */
  static final List<Integer> OFFSETS =
      List.of(SyncMarkerFile.COPY_OFFSET - ENCODED_SIZE, Blocks.SIZE - ENCODED_SIZE);

  /** Both lists are results of {@link #computeChecksums}. */
  static MarkerTrailer describeWrite(
      SyncMarker marker, List<Integer> oldChecksums, List<Integer> newChecksums) {
    return new MarkerTrailer(
        marker,
        IntStream.range(0, BODY_SECTORS.size())
            .mapToObj(
                i ->
                    oldChecksums.get(i).equals(newChecksums.get(i))
                        ? ~oldChecksums.get(i)
                        : oldChecksums.get(i))
            .toList());
  }

  static List<Integer> computeChecksums(ByteBuffer slot) {
    ByteBuf content = Unpooled.wrappedBuffer(slot.duplicate().clear());
    return BODY_SECTORS.stream()
        .map(sector -> Checksums.computeCrc32c(content, sector * SECTOR_SIZE, SECTOR_SIZE))
        .toList();
  }

  /** Returns whether a slot with {@code slotChecksums} has a sector from before this write. */
  boolean isWriteTorn(List<Integer> slotChecksums) {
    return IntStream.range(0, BODY_SECTORS.size())
        .anyMatch(i -> slotChecksums.get(i).equals(replacedChecksums.get(i)));
  }

  static MarkerTrailer readFrom(ByteBuf source) {
    return new MarkerTrailer(
        SyncMarker.decode(source), BODY_SECTORS.stream().map(_ -> source.readInt()).toList());
  }

  @Override
  public void encode(ByteBuf target) {
    marker.encode(target);
    replacedChecksums.forEach(target::writeInt);
  }
}
