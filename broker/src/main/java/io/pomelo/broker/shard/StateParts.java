package io.pomelo.broker.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/** Converts between an exported state and the parts of a {@link MoveParticipant}. */
public final class StateParts {
  private StateParts() {}

  /** Divides the readable bytes of {@code state}, and consumes them. */
  public static List<byte[]> splitBytes(ByteBuf state) {
    List<byte[]> parts = new ArrayList<>();
    while (state.isReadable()) {
      parts.add(
          ByteBufUtil.getBytes(
              state.readSlice(Math.min(MoveParticipant.MAX_PART_BYTES, state.readableBytes()))));
    }
    return parts;
  }

  public static ByteBuf joinBytes(List<byte[]> parts) {
    return Unpooled.wrappedBuffer(parts.toArray(byte[][]::new));
  }
}
