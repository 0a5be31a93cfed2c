package io.pomelo.server.transport;

import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.ByteToMessageDecoder.Cumulator;

/** How the frame decoders join the bytes of successive reads. */
final class Cumulators {
  /**
   * Netty's default keeps the decoded frames in the buffer. With large frames, that outgrows the
   * pool's chunks within a few reads, and each further growth maps and copies the whole buffer.
   */
  static final Cumulator COMPACTING =
      (allocator, cumulation, input) -> {
        if (cumulation.refCnt() == 1) {
          cumulation.discardReadBytes();
        }
        return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, cumulation, input);
      };

  private Cumulators() {}
}
