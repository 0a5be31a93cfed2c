package io.pomelo.protocol.record;

import java.nio.ByteBuffer;

/**
 * A reusable copy of the header fields by which a {@link MessageRecord} is routed. The accessors of
 * that class see every kind of ByteBuf, so each costs two virtual calls and a reference count
 * check.
 */
public final class RecordHeader {
  private int size;
  private int checksum;
  private int queueId;
  private int flags;
  private long keyHash;
  private long createdAtMs;
  private long deliverAtMs;
  private int tagHash;
  private boolean hasProperties;

  /** Returns the size of the record at {@code index}. */
  public static int readSize(ByteBuffer records, int index) {
    return records.getInt(index);
  }

  public static int readQueueId(ByteBuffer records, int index) {
    return records.getInt(index + MessageRecord.QUEUE_ID_OFFSET);
  }

  /** Replaces all fields with those of the record at {@code index}. */
  public void readFrom(ByteBuffer records, int index) {
    size = readSize(records, index);
    checksum = records.getInt(index + MessageRecord.CHECKSUM_OFFSET);
    queueId = readQueueId(records, index);
    flags = records.get(index + MessageRecord.FLAGS_OFFSET);
    keyHash = records.getLong(index + MessageRecord.KEY_HASH_OFFSET);
    createdAtMs = records.getLong(index + MessageRecord.CREATED_AT_OFFSET);
    deliverAtMs = records.getLong(index + MessageRecord.DELIVER_AT_OFFSET);
    tagHash = records.getInt(index + MessageRecord.TAG_HASH_OFFSET);
    hasProperties = records.getInt(index + MessageRecord.PROPERTIES_LENGTH_OFFSET) != 0;
  }

  public int getSize() {
    return size;
  }

  public int getChecksum() {
    return checksum;
  }

  public int getQueueId() {
    return queueId;
  }

  public boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  public long getKeyHash() {
    return keyHash;
  }

  public long getCreatedAtMs() {
    return createdAtMs;
  }

  public long getDeliverAtMs() {
    return deliverAtMs;
  }

  public boolean isDelayed() {
    return deliverAtMs != MessageRecord.NOT_DELAYED;
  }

  public int getTagHash() {
    return tagHash;
  }

  public boolean hasProperties() {
    return hasProperties;
  }
}
