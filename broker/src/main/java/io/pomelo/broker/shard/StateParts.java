package io.pomelo.broker.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Divides the entries of an exported state among parts; see {@link MoveParticipant}. */
public final class StateParts {
  private final List<byte[]> parts = new ArrayList<>();
  private final ByteBuf part = Unpooled.buffer();

  /** Calls {@code decoder}, which reads one entry, for each entry of {@code parts}. */
  public static void readEntries(List<byte[]> parts, Consumer<ByteBuf> decoder) {
    for (byte[] bytes : parts) {
      for (ByteBuf source = Unpooled.wrappedBuffer(bytes); source.isReadable(); ) {
        decoder.accept(source);
      }
    }
  }

  /** Adds an entry of at most half of {@link MoveParticipant#MAX_PART_BYTES}. */
  public void addEntry(Encodable entry) {
    if (part.readableBytes() > MoveParticipant.MAX_PART_BYTES / 2) {
      endPart();
    }
    entry.encode(part);
  }

  public List<byte[]> listParts() {
    if (part.isReadable()) {
      endPart();
    }
    return parts;
  }

  private void endPart() {
    parts.add(ByteBufUtil.getBytes(part));
    part.clear();
  }
}
