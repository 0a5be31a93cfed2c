package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.record.MessageRecord;

/**
 * The header of a PRODUCE body; {@code recordCount} {@link MessageRecord}s follow it.
 *
 * @param sequence the batch's number in its session, from 1
 * @param acknowledgedSequence the highest sequence whose outcome the client had reported when it
 *     opened this batch. The broker discards responses up to it, and rejects each key that it
 *     rejected after it.
 * @param requiredMetadataVersion the highest version that opened one of the records' queues
 */
public record ProduceBatch(
    long sessionId,
    int epoch,
    long sequence,
    long acknowledgedSequence,
    long requiredMetadataVersion,
    int recordCount)
    implements Encodable {
  public static final int HEADER_SIZE = 40;

  /** The number of responses that the broker keeps per session for retries. */
  public static final int MAX_UNANSWERED_BATCHES = 64;

  /** Reads the header, and leaves the reader index at the first record. */
  public static ProduceBatch decode(ByteBuf source) {
    return new ProduceBatch(
        source.readLong(),
        source.readInt(),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readInt());
  }

  /** Returns the session id of a PRODUCE body, without moving its indexes. */
  public static long getSessionId(ByteBuf body) {
    return body.getLong(body.readerIndex());
  }

  /** Returns the declared record count of a PRODUCE body, without moving its indexes. */
  public static int getRecordCount(ByteBuf body) {
    return body.getInt(body.readerIndex() + HEADER_SIZE - Integer.BYTES);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(sessionId).writeInt(epoch).writeLong(sequence);
    target.writeLong(acknowledgedSequence).writeLong(requiredMetadataVersion).writeInt(recordCount);
  }

  /**
   * Throws METADATA_STALE unless a replica with {@code metadataVersion} knows the batch's queues.
   */
  public void checkMetadataVersion(long metadataVersion) {
    if (metadataVersion < requiredMetadataVersion) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the group has metadata version "
              + metadataVersion
              + ", but the send needs "
              + requiredMetadataVersion);
    }
  }

  /**
   * Checks an untrusted PRODUCE body without moving its indexes. A network thread calls this, so
   * the replica thread reads record headers only.
   *
   * @throws PomeloException if the body is malformed or exceeds a limit
   */
  public static void validate(ByteBuf body) {
    if (body.readableBytes() <= HEADER_SIZE) {
      throw Wire.newMalformedException(
          "PRODUCE body of " + body.readableBytes() + " bytes has no record");
    }
    Limits.checkLimit(
        "batch size", body.readableBytes() - HEADER_SIZE, Limits.MAX_BATCH_BYTES, "bytes");
    int index = body.readerIndex() + HEADER_SIZE;
    int declaredCount = getRecordCount(body);
    int recordCount = 0;
    int continuedCount = 0;
    while (index < body.writerIndex()) {
      int size = MessageRecord.validate(body, index);
      continuedCount =
          MessageRecord.hasFlag(body, index, MessageRecord.FLAG_TRANSACTION_CONTINUES)
              ? continuedCount + 1
              : endTransaction(body, index, continuedCount);
      index += size;
      recordCount++;
    }
    if (continuedCount > 0) {
      throw Wire.newMalformedException("batch ends inside a transaction");
    }
    if (recordCount != declaredCount) {
      throw Wire.newMalformedException(
          "recordCount is " + declaredCount + ", but the batch has " + recordCount);
    }
  }

  /** Applies {@link #validate} to the batch in {@code body}, if frames of {@code type} have one. */
  public static void validateFrame(FrameType type, ByteBuf body) {
    if (type == FrameType.PRODUCE) {
      validate(body);
    } else if (type == FrameType.PRODUCE_BEFORE) {
      validate(body.slice().skipBytes(Math.min(LeaderTime.SIZE, body.readableBytes())));
    } else if (type == FrameType.PRODUCE_ATTEMPTS) {
      validateFrame(FrameType.PRODUCE_BEFORE, SendAttempt.sliceBatch(body));
      validateTrailer(body.slice().skipBytes(LeaderTime.SIZE));
    }
  }

  private static void validateTrailer(ByteBuf body) {
    try {
      if (SendAttempt.readTrailer(body).size() != getRecordCount(body)) {
        throw Wire.newMalformedException(
            "the trailer does not have " + getRecordCount(body) + " attempts");
      }
    } catch (IndexOutOfBoundsException e) {
      throw new PomeloException(
          ErrorCode.MALFORMED_FRAME, "malformed frame: the trailer is truncated", e);
    }
  }

  private static int endTransaction(ByteBuf body, int index, int continuedCount) {
    if (continuedCount > 0
        && !MessageRecord.hasFlag(body, index, MessageRecord.FLAG_TRANSACTIONAL)) {
      throw Wire.newMalformedException("a transaction continues with a non-transactional record");
    }
    Limits.checkLimit(
        "transaction size", continuedCount + 1, Limits.MAX_TRANSACTION_MESSAGES, "messages");
    return 0;
  }
}
