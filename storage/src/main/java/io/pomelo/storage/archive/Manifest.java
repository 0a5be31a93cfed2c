package io.pomelo.storage.archive;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** The root of the tree of segments, or one of its pages. The entries ascend by position. */
public record Manifest(List<ManifestEntry> entries) implements Encodable {
  public static final Manifest EMPTY = new Manifest(List.of());
  private static final int ENTRY_BYTES = 160;

  public static Manifest decode(ByteBuf source) {
    return new Manifest(Wire.readList(source, ManifestEntry::decode));
  }

  public long countSegments() {
    return entries.stream().mapToLong(ManifestEntry::segmentCount).sum();
  }

  public long countBytes() {
    return entries.stream().mapToLong(ManifestEntry::byteCount).sum();
  }

  long estimateMemoryBytes() {
    return (long) entries.size() * ENTRY_BYTES;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, entries);
  }
}
