package io.pomelo.protocol.record;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Where a record that another broker group has imported was first stored. It is the first property
 * of a record with {@link MessageRecord#FLAG_IMPORTED}. A producer cannot set that flag, and the
 * property means nothing without it.
 *
 * @param recordId the record id in group {@code groupId}, which its message id contains
 * @param visibleAtMs when the message became visible, or {@link #NOT_VISIBLE} if it was a timer or
 *     a held message when it was imported
 */
public record RecordOrigin(int groupId, long recordId, long visibleAtMs) {
  public static final long NOT_VISIBLE = 0;

  private static final byte[] NAME = "pomelo.origin".getBytes(US_ASCII);

  // The value is text, so that a client that does not know the flag can decode the properties.
  private static final int GROUP_DIGITS = 8;
  private static final int ID_DIGITS = 16;
  private static final int TIME_DIGITS = 12;
  private static final int VALUE_LENGTH = GROUP_DIGITS + ID_DIGITS + TIME_DIGITS;

  /** The bytes by which the first import enlarges a record. */
  public static final int PROPERTY_SIZE = 1 + NAME.length + 1 + VALUE_LENGTH;

  /** Returns the origin of the whole record at {@code index}, or null if it was not imported. */
  public static @Nullable RecordOrigin findOrigin(ByteBuf buffer, int index) {
    if (!MessageRecord.hasFlag(buffer, index, MessageRecord.FLAG_IMPORTED)) {
      return null;
    }
    int valueIndex = MessageRecord.getPropertiesIndex(buffer, index) + PROPERTY_SIZE - VALUE_LENGTH;
    return new RecordOrigin(
        (int) getDigits(buffer, valueIndex, GROUP_DIGITS),
        getDigits(buffer, valueIndex + GROUP_DIGITS, ID_DIGITS),
        getDigits(buffer, valueIndex + GROUP_DIGITS + ID_DIGITS, TIME_DIGITS));
  }

  /**
   * Appends to {@code target} the intact record at {@code index} of {@code source}, with {@code
   * queueId} and {@code origin}. A record that was imported before keeps its group and record id,
   * and its time if it has one.
   */
  public static void appendCopy(
      ByteBuf target, ByteBuf source, int index, int queueId, RecordOrigin origin) {
    RecordOrigin first = findOrigin(source, index);
    int start = target.writerIndex();
    int propertiesIndex = MessageRecord.getPropertiesIndex(source, index);
    int restIndex = propertiesIndex + (first == null ? 0 : PROPERTY_SIZE);
    target.writeBytes(source, index, propertiesIndex - index);
    (first == null ? origin : first.withFirstTime(origin.visibleAtMs)).writeProperty(target);
    target.writeBytes(source, restIndex, index + MessageRecord.getSize(source, index) - restIndex);
    MessageRecord.markImported(target, start, first == null ? PROPERTY_SIZE : 0);
    MessageRecord.setQueueId(target, start, queueId);
  }

  public GlobalRecordId toGlobalId() {
    return new GlobalRecordId(groupId, recordId);
  }

  private RecordOrigin withFirstTime(long timeMs) {
    return visibleAtMs == NOT_VISIBLE ? new RecordOrigin(groupId, recordId, timeMs) : this;
  }

  private void writeProperty(ByteBuf target) {
    target.writeByte(NAME.length).writeBytes(NAME).writeByte(VALUE_LENGTH);
    writeDigits(target, groupId, GROUP_DIGITS);
    writeDigits(target, recordId, ID_DIGITS);
    writeDigits(target, Math.max(NOT_VISIBLE, visibleAtMs), TIME_DIGITS);
  }

  private static void writeDigits(ByteBuf target, long value, int digitCount) {
    for (int shift = 4 * (digitCount - 1); shift >= 0; shift -= 4) {
      target.writeByte(Character.forDigit((int) (value >>> shift) & 0xf, 16));
    }
  }

  private static long getDigits(ByteBuf buffer, int index, int digitCount) {
    long value = 0;
    for (int i = 0; i < digitCount; i++) {
      value = (value << 4) | Character.digit(buffer.getByte(index + i), 16);
    }
    return value;
  }
}
