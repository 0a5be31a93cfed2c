package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.List;

/**
 * The outcome of a batch that is durable on a majority. Each record not rejected is acknowledged.
 *
 * @param firstRecordPosition the log position of the first record; the others follow contiguously
 * @param rejections the records that will never be delivered, in ascending order
 */
public record ProduceResponse(long firstRecordPosition, List<Rejection> rejections)
    implements Encodable {
  /** The refusal of the record with the zero-based {@code recordIndex} in its batch. */
  public record Rejection(int recordIndex, ErrorCode errorCode, String message) {}

  public static ProduceResponse decode(ByteBuf source) {
    long firstRecordPosition = source.readLong();
    List<Rejection> rejections = new ArrayList<>();
    String message = "";
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      int recordIndex = Wire.readVarInt(source);
      ErrorCode errorCode = Wire.readErrorCode(source);
      message = source.readBoolean() ? Wire.readString(source) : message;
      rejections.add(new Rejection(recordIndex, errorCode, message));
    }
    return new ProduceResponse(firstRecordPosition, List.copyOf(rejections));
  }

  /**
   * Omits a message that repeats the previous one, since a whole batch is often rejected for one
   * reason.
   */
  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target.writeLong(firstRecordPosition), rejections.size());
    String message = "";
    for (Rejection rejection : rejections) {
      Wire.writeVarInt(target, rejection.recordIndex());
      Wire.writeErrorCode(target, rejection.errorCode());
      boolean isNewMessage = !rejection.message().equals(message);
      target.writeBoolean(isNewMessage);
      if (isNewMessage) {
        message = rejection.message();
        Wire.writeString(target, message);
      }
    }
  }
}
