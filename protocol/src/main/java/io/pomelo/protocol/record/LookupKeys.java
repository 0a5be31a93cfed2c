package io.pomelo.protocol.record;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import java.util.function.LongConsumer;

/** The properties by which RocketMQ clients look a message up. All methods need a valid record. */
public final class LookupKeys {
  /** The property that lists a message's lookup keys, separated by spaces. */
  public static final String PROPERTY_NAME = "KEYS";

  /** The property with the id that a RocketMQ producer has given to the message. */
  public static final String UNIQUE_KEY_NAME = "UNIQ_KEY";

  /** The property with the id of a copy's original, which is the unique key of a native retry. */
  public static final String ORIGIN_ID_NAME = "pomelo.origin.message_id";

  /** A flag of {@link #classifyKeys}: {@link #PROPERTY_NAME} is not just the order key. */
  public static final int HAS_UNINDEXED_KEY = 1;

  /** A flag of {@link #classifyKeys}: the record has {@link #UNIQUE_KEY_NAME}. */
  public static final int HAS_UNIQUE_KEY = 2;

  private static final ByteBuf KEYS = Unpooled.copiedBuffer(PROPERTY_NAME, US_ASCII);
  private static final ByteBuf UNIQUE_KEY = Unpooled.copiedBuffer(UNIQUE_KEY_NAME, US_ASCII);
  private static final ByteBuf ORIGIN_ID = Unpooled.copiedBuffer(ORIGIN_ID_NAME, US_ASCII);

  private LookupKeys() {}

  /** Returns whether the record at {@code index} lists anything but its order key. */
  public static boolean hasUnindexedKey(ByteBuf buffer, int index) {
    return (classifyKeys(buffer, index) & HAS_UNINDEXED_KEY) != 0;
  }

  /** Returns the flags of the record at {@code index}. */
  public static int classifyKeys(ByteBuf buffer, int index) {
    if (MessageRecord.getPropertiesLength(buffer, index) == 0) {
      return 0;
    }
    int flags = 0;
    ByteBuf properties = MessageRecord.sliceProperties(buffer, index);
    while (properties.isReadable()) {
      int nameLength = Wire.readCount(properties);
      boolean isKeys = hasName(properties, nameLength, KEYS);
      flags |= hasName(properties, nameLength, UNIQUE_KEY) ? HAS_UNIQUE_KEY : 0;
      int valueLength = Wire.readCount(properties.skipBytes(nameLength));
      if (isKeys
          && (valueLength != MessageRecord.getKeyLength(buffer, index)
              || !ByteBufUtil.equals(
                  properties,
                  properties.readerIndex(),
                  buffer,
                  index + MessageRecord.HEADER_SIZE,
                  valueLength))) {
        flags |= HAS_UNINDEXED_KEY;
      }
      properties.skipBytes(valueLength);
    }
    return flags;
  }

  /**
   * Passes the {@link KeyHash} of each word of the record's order key, lookup keys, unique key and
   * origin id to {@code visitor}. Words are separated by spaces.
   */
  public static void visitWordHashes(ByteBuf buffer, int index, LongConsumer visitor) {
    visitWords(
        buffer,
        index + MessageRecord.HEADER_SIZE,
        MessageRecord.getKeyLength(buffer, index),
        visitor);
    ByteBuf properties = MessageRecord.sliceProperties(buffer, index);
    while (properties.isReadable()) {
      int nameLength = Wire.readCount(properties);
      boolean hasKeys =
          hasName(properties, nameLength, KEYS)
              || hasName(properties, nameLength, UNIQUE_KEY)
              || hasName(properties, nameLength, ORIGIN_ID);
      int valueLength = Wire.readCount(properties.skipBytes(nameLength));
      if (hasKeys) {
        visitWords(properties, properties.readerIndex(), valueLength, visitor);
      }
      properties.skipBytes(valueLength);
    }
  }

  private static void visitWords(ByteBuf buffer, int index, int length, LongConsumer visitor) {
    int endIndex = index + length;
    for (int wordIndex = index; wordIndex < endIndex; ) {
      int spaceIndex = buffer.indexOf(wordIndex, endIndex, (byte) ' ');
      int wordEnd = spaceIndex < 0 ? endIndex : spaceIndex;
      if (wordEnd > wordIndex) {
        visitor.accept(KeyHash.hashKey(buffer, wordIndex, wordEnd - wordIndex));
      }
      wordIndex = wordEnd + 1;
    }
  }

  private static boolean hasName(ByteBuf properties, int nameLength, ByteBuf name) {
    return nameLength == name.readableBytes()
        && ByteBufUtil.equals(properties, properties.readerIndex(), name, 0, nameLength);
  }
}
