package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;

/** Encodes a constant as one byte, so the order of the constants is part of the wire format. */
final class EnumCodec {
  private EnumCodec() {}

  @SuppressWarnings("EnumOrdinal")
  static void writeConstant(ByteBuf target, Enum<?> constant) {
    target.writeByte(constant.ordinal());
  }

  static <E extends Enum<E>> E readConstant(ByteBuf source, Class<E> type) {
    int code = source.readUnsignedByte();
    E[] constants = type.getEnumConstants();
    if (code >= constants.length) {
      throw Wire.newMalformedException("unknown " + type.getSimpleName() + " code " + code);
    }
    return constants[code];
  }
}
