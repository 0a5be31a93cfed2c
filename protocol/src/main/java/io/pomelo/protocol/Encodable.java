package io.pomelo.protocol;

import io.netty.buffer.ByteBuf;

/** A value with a binary encoding. Implementations also have a static {@code decode(ByteBuf)}. */
@FunctionalInterface
public interface Encodable {
  /** The body of a frame or command that has no fields. */
  Encodable EMPTY = target -> {};

  /** Appends the encoding at the writer index of {@code target}. */
  void encode(ByteBuf target);
}
