package io.pomelo.protocol.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.protocol.Checksums;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Reads the record that starts at {@code index} in a buffer, without moving the buffer's indexes.
 * {@link RecordContent} writes one.
 *
 * <pre>
 *  0  i32  size of the whole record
 *  4  i32  CRC32C of the bytes from offset 8 to the end
 *  8  i32  queue id
 * 12  u8   flags
 * 13  u8   tag length
 * 14  u16  key length
 * 16  i64  key hash
 * 24  i64  due time in epoch milliseconds; 0 if the message is not delayed
 * 32  i64  creation time in epoch milliseconds, by the producer's clock
 * 40  i32  tag hash
 * 44  i32  properties length
 * 48       key, tag, properties, body
 * </pre>
 */
public final class MessageRecord {
  public static final int HEADER_SIZE = 48;
  public static final int MAX_SIZE =
      HEADER_SIZE
          + Limits.MAX_KEY_BYTES
          + Limits.MAX_TAG_BYTES
          + RecordOrigin.PROPERTY_SIZE
          + Limits.MAX_COPY_PROPERTIES_BYTES
          + Limits.MAX_BODY_BYTES;

  /** The record is a half message. */
  public static final int FLAG_TRANSACTIONAL = 1;

  /** The next record belongs to the same transaction. */
  public static final int FLAG_TRANSACTION_CONTINUES = 2;

  /** A broker has imported the record, and its first property is a {@link RecordOrigin}. */
  public static final int FLAG_IMPORTED = 4;

  /** The due time of a message that is not delayed. */
  public static final long NOT_DELAYED = 0;

  /** Set in the queue id of a record whose sender may not produce to that queue. */
  public static final int DENIED_QUEUE_BIT = Integer.MIN_VALUE;

  /** In the year 2248, and thus above the due time of every record that a broker has accepted. */
  private static final long DUE_TIME_BOUND_MS = 1L << 43;

  static final int CHECKSUM_OFFSET = 4;
  static final int QUEUE_ID_OFFSET = 8;
  static final int FLAGS_OFFSET = 12;
  private static final int TAG_LENGTH_OFFSET = 13;
  private static final int KEY_LENGTH_OFFSET = 14;
  static final int KEY_HASH_OFFSET = 16;
  static final int DELIVER_AT_OFFSET = 24;
  static final int CREATED_AT_OFFSET = 32;
  static final int TAG_HASH_OFFSET = 40;
  static final int PROPERTIES_LENGTH_OFFSET = 44;

  private MessageRecord() {}

  public static int getSize(ByteBuf buffer, int index) {
    return buffer.getInt(index);
  }

  public static int getChecksum(ByteBuf buffer, int index) {
    return buffer.getInt(index + CHECKSUM_OFFSET);
  }

  public static int getQueueId(ByteBuf buffer, int index) {
    return buffer.getInt(index + QUEUE_ID_OFFSET);
  }

  /** Sets {@link #DENIED_QUEUE_BIT}, so that the record belongs to no queue and is rejected. */
  public static void markDenied(ByteBuf buffer, int index) {
    setQueueId(buffer, index, getQueueId(buffer, index) | DENIED_QUEUE_BIT);
  }

  /** Like {@link #setQueueId}, but needs only the header, and leaves the checksum invalid. */
  public static void setHeaderQueueId(ByteBuf buffer, int index, int queueId) {
    buffer.setInt(index + QUEUE_ID_OFFSET, queueId);
  }

  /** Replaces the queue id of an intact record, and updates its checksum. */
  public static void setQueueId(ByteBuf buffer, int index, int queueId) {
    setHeaderQueueId(buffer, index, queueId);
    buffer.setInt(index + CHECKSUM_OFFSET, computeChecksum(buffer, index));
  }

  public static int getFlags(ByteBuf buffer, int index) {
    return buffer.getUnsignedByte(index + FLAGS_OFFSET);
  }

  public static boolean hasFlag(ByteBuf buffer, int index, int flag) {
    return (getFlags(buffer, index) & flag) != 0;
  }

  public static long getKeyHash(ByteBuf buffer, int index) {
    return buffer.getLong(index + KEY_HASH_OFFSET);
  }

  public static long getDeliverAtMs(ByteBuf buffer, int index) {
    return buffer.getLong(index + DELIVER_AT_OFFSET);
  }

  public static long getCreatedAtMs(ByteBuf buffer, int index) {
    return buffer.getLong(index + CREATED_AT_OFFSET);
  }

  public static int getTagHash(ByteBuf buffer, int index) {
    return buffer.getInt(index + TAG_HASH_OFFSET);
  }

  /** Returns the key, which is empty if the message has none. */
  public static String getKey(ByteBuf buffer, int index) {
    return buffer.toString(index + HEADER_SIZE, getKeyLength(buffer, index), UTF_8);
  }

  /** Returns the tag, which is empty if the message has none. */
  public static String getTag(ByteBuf buffer, int index) {
    return buffer.toString(getTagIndex(buffer, index), getTagLength(buffer, index), UTF_8);
  }

  /** Returns the properties in their encoded order. */
  public static Map<String, String> getProperties(ByteBuf buffer, int index) {
    if (getPropertiesLength(buffer, index) == 0) {
      return Map.of();
    }
    ByteBuf source = sliceProperties(buffer, index);
    Map<String, String> properties = new LinkedHashMap<>();
    while (source.isReadable()) {
      properties.put(Wire.readString(source), Wire.readString(source));
    }
    return Collections.unmodifiableMap(properties);
  }

  /** Returns the index in {@code buffer} of the body's first byte. */
  public static int getBodyIndex(ByteBuf buffer, int index) {
    return getPropertiesIndex(buffer, index) + getPropertiesLength(buffer, index);
  }

  public static int getBodyLength(ByteBuf buffer, int index) {
    return index + getSize(buffer, index) - getBodyIndex(buffer, index);
  }

  /** Returns a copy of the body. */
  public static byte[] getBody(ByteBuf buffer, int index) {
    return ByteBufUtil.getBytes(buffer, getBodyIndex(buffer, index), getBodyLength(buffer, index));
  }

  /**
   * Returns whether the {@code size} bytes at {@code index} are one record with a valid checksum.
   */
  public static boolean isIntact(ByteBuf buffer, int index, int size) {
    return size >= HEADER_SIZE
        && getSize(buffer, index) == size
        && getChecksum(buffer, index) == computeChecksum(buffer, index);
  }

  /**
   * Returns whether the {@link #HEADER_SIZE} bytes at {@code index} can be the header of an
   * accepted record. Text never passes, but only {@link #isIntact} proves that a record is there.
   */
  public static boolean isPlausibleHeader(ByteBuf buffer, int index) {
    int keyLength = getKeyLength(buffer, index);
    int tagLength = getTagLength(buffer, index);
    long propertiesLength = Integer.toUnsignedLong(getPropertiesLength(buffer, index));
    int size = getSize(buffer, index);
    long deliverAtMs = getDeliverAtMs(buffer, index);
    return size <= MAX_SIZE
        && size >= propertiesLength + HEADER_SIZE + keyLength + tagLength
        && areFlagsValid(getFlags(buffer, index) & ~FLAG_IMPORTED)
        && (keyLength == 0) == (getKeyHash(buffer, index) == KeyHash.NO_KEY)
        && (tagLength > 0 || getTagHash(buffer, index) == 0)
        && deliverAtMs >= 0
        && deliverAtMs < DUE_TIME_BOUND_MS;
  }

  /**
   * Checks an untrusted record that must end within the buffer's writer index, and returns its
   * size. Every accessor is safe on a record that passes.
   */
  public static int validate(ByteBuf buffer, int index) {
    int availableBytes = buffer.writerIndex() - index;
    int size = availableBytes < HEADER_SIZE ? HEADER_SIZE : getSize(buffer, index);
    if (size < HEADER_SIZE || size > availableBytes) {
      throw Wire.newMalformedException(
          "record size " + size + " is invalid with " + availableBytes + " bytes remaining");
    }
    if (!isIntact(buffer, index, size)) {
      throw Wire.newMalformedException("record checksum does not match its " + size + " bytes");
    }
    int keyLength = getKeyLength(buffer, index);
    int tagLength = getTagLength(buffer, index);
    long propertiesLength = Integer.toUnsignedLong(getPropertiesLength(buffer, index));
    long bodyLength = size - propertiesLength - HEADER_SIZE - keyLength - tagLength;
    if (bodyLength < 0) {
      throw Wire.newMalformedException("record fields exceed the record size " + size);
    }
    checkLengths(keyLength, tagLength, propertiesLength, bodyLength);
    int flags = getFlags(buffer, index);
    if (!areFlagsValid(flags)) {
      throw Wire.newMalformedException("record flags " + flags + " are invalid");
    }
    if (getDeliverAtMs(buffer, index) < 0) {
      throw Wire.newMalformedException(
          "record due time " + getDeliverAtMs(buffer, index) + " is negative");
    }
    if (getKeyHash(buffer, index) != KeyHash.hashKey(buffer, index + HEADER_SIZE, keyLength)
        || getTagHash(buffer, index)
            != KeyHash.hashTag(buffer, getTagIndex(buffer, index), tagLength)) {
      throw Wire.newMalformedException("record key hash or tag hash does not match its key or tag");
    }
    if (propertiesLength > 0) {
      validateProperties(sliceProperties(buffer, index));
    }
    return size;
  }

  static void checkLengths(int keyLength, int tagLength, long propertiesLength, long bodyLength) {
    Limits.checkLimit("key size", keyLength, Limits.MAX_KEY_BYTES, "bytes");
    Limits.checkLimit("tag size", tagLength, Limits.MAX_TAG_BYTES, "bytes");
    Limits.checkLimit(
        "properties size", propertiesLength, Limits.MAX_COPY_PROPERTIES_BYTES, "bytes");
    Limits.checkLimit("body size", bodyLength, Limits.MAX_BODY_BYTES, "bytes");
  }

  static int computeChecksum(ByteBuf buffer, int index) {
    return Checksums.computeCrc32c(
        buffer, index + QUEUE_ID_OFFSET, getSize(buffer, index) - QUEUE_ID_OFFSET);
  }

  private static boolean areFlagsValid(int flags) {
    return flags == 0 || (flags & ~FLAG_TRANSACTION_CONTINUES) == FLAG_TRANSACTIONAL;
  }

  private static void validateProperties(ByteBuf properties) {
    try {
      while (properties.isReadable()) {
        properties.skipBytes(Wire.readCount(properties)); // name
        properties.skipBytes(Wire.readCount(properties)); // value
      }
    } catch (IndexOutOfBoundsException e) {
      throw new PomeloException(
          ErrorCode.MALFORMED_FRAME, "malformed frame: record properties are truncated", e);
    }
  }

  /** Returns the application's properties, without the origin of an imported record. */
  static ByteBuf sliceProperties(ByteBuf buffer, int index) {
    int originSize = hasFlag(buffer, index, FLAG_IMPORTED) ? RecordOrigin.PROPERTY_SIZE : 0;
    return buffer.slice(
        getPropertiesIndex(buffer, index) + originSize,
        getPropertiesLength(buffer, index) - originSize);
  }

  /** Updates the header of a record whose properties have grown by {@code addedBytes}. */
  static void markImported(ByteBuf buffer, int index, int addedBytes) {
    buffer.setInt(index, getSize(buffer, index) + addedBytes);
    buffer.setByte(index + FLAGS_OFFSET, getFlags(buffer, index) | FLAG_IMPORTED);
    buffer.setInt(
        index + PROPERTIES_LENGTH_OFFSET, getPropertiesLength(buffer, index) + addedBytes);
  }

  public static int getKeyLength(ByteBuf buffer, int index) {
    return buffer.getUnsignedShort(index + KEY_LENGTH_OFFSET);
  }

  private static int getTagLength(ByteBuf buffer, int index) {
    return buffer.getUnsignedByte(index + TAG_LENGTH_OFFSET);
  }

  public static int getPropertiesLength(ByteBuf buffer, int index) {
    return buffer.getInt(index + PROPERTIES_LENGTH_OFFSET);
  }

  private static int getTagIndex(ByteBuf buffer, int index) {
    return index + HEADER_SIZE + getKeyLength(buffer, index);
  }

  static int getPropertiesIndex(ByteBuf buffer, int index) {
    return getTagIndex(buffer, index) + getTagLength(buffer, index);
  }
}
