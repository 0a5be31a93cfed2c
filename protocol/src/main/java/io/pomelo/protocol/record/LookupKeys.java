package io.pomelo.protocol.record;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.protocol.Wire;
import java.nio.ByteBuffer;

/** The property in which RocketMQ producers list a message's lookup keys, separated by spaces. */
public final class LookupKeys {
  public static final String PROPERTY_NAME = "KEYS";

  private static final int ENCODED_NAME =
      ByteBuffer.wrap(PROPERTY_NAME.getBytes(US_ASCII)).getInt();

  private LookupKeys() {}

  /** Returns whether the valid record at {@code index} lists anything but its order key. */
  public static boolean hasUnindexedKey(ByteBuf buffer, int index) {
    if (MessageRecord.getPropertiesLength(buffer, index) == 0) {
      return false;
    }
    ByteBuf properties = MessageRecord.sliceProperties(buffer, index);
    while (properties.isReadable()) {
      int nameLength = Wire.readCount(properties);
      boolean isKeys =
          nameLength == Integer.BYTES
              && properties.getInt(properties.readerIndex()) == ENCODED_NAME;
      int valueLength = Wire.readCount(properties.skipBytes(nameLength));
      if (isKeys
          && (valueLength != MessageRecord.getKeyLength(buffer, index)
              || !ByteBufUtil.equals(
                  properties,
                  properties.readerIndex(),
                  buffer,
                  index + MessageRecord.HEADER_SIZE,
                  valueLength))) {
        return true;
      }
      properties.skipBytes(valueLength);
    }
    return false;
  }
}
