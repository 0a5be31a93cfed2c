package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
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
  public record Rejection(int recordIndex, ErrorCode errorCode, String message)
      implements Encodable {
    static Rejection decode(ByteBuf source) {
      return new Rejection(
          Wire.readVarInt(source), Wire.readErrorCode(source), Wire.readString(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, recordIndex);
      Wire.writeErrorCode(target, errorCode);
      Wire.writeString(target, message);
    }
  }

  public static ProduceResponse decode(ByteBuf source) {
    return new ProduceResponse(source.readLong(), Wire.readList(source, Rejection::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(firstRecordPosition);
    Wire.writeList(target, rejections);
  }
}
