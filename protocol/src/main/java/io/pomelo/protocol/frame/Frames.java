package io.pomelo.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.compression.Lz4Codec;

/**
 * Encodes frames and reads their headers. Accessors take a buffer whose reader index is at the
 * frame's length field, and do not move it.
 *
 * <pre>
 *  0  i32  length of the rest of the frame
 *  4  u8   protocol version
 *  5  u8   frame type
 *  6  u16  flags in the two high bits, then the error code; the body of an error is an {@link ErrorResponse}
 *  8  i32  request id, echoed by the response; 0 when there is no response
 * 12       body
 * </pre>
 */
public final class Frames {
  public static final int VERSION = 1;
  public static final int LENGTH_FIELD_SIZE = Integer.BYTES;
  public static final int HEADER_SIZE = 12;

  /** The request id of one-way frames and pushes. */
  public static final int NO_REQUEST_ID = 0;

  /** The body is in the format of {@link Lz4Codec}. */
  public static final int FLAG_COMPRESSED = 0x8000;

  /** The sender asks for compression of the later frames that it receives on this connection. */
  public static final int FLAG_ACCEPTS_COMPRESSION = 0x4000;

  private static final int ERROR_CODE_MASK = 0x3fff;
  private static final int MAX_BODY_BYTES = Limits.MAX_FRAME_BYTES - HEADER_SIZE;
  private static final int VERSION_OFFSET = 4;
  private static final int TYPE_OFFSET = 5;
  private static final int ERROR_CODE_OFFSET = 6;
  private static final int REQUEST_ID_OFFSET = 8;

  private Frames() {}

  /** Returns a new frame, which the caller owns. */
  public static ByteBuf encodeFrame(
      ByteBufAllocator allocator, FrameType type, int requestId, Encodable body) {
    ByteBuf frame = allocator.buffer();
    beginFrame(frame, type, requestId);
    body.encode(frame);
    endFrame(frame);
    return frame;
  }

  /** Returns a new error frame, which the caller owns. */
  public static ByteBuf encodeError(
      ByteBufAllocator allocator,
      FrameType type,
      int requestId,
      ErrorCode errorCode,
      ErrorResponse body) {
    return encodeFrame(allocator, type, requestId, body)
        .setShort(ERROR_CODE_OFFSET, errorCode.getCode());
  }

  /** Writes a header into an empty buffer. Append the body, then call {@link #endFrame}. */
  public static void beginFrame(ByteBuf frame, FrameType type, int requestId) {
    frame
        .writeInt(0)
        .writeByte(VERSION)
        .writeByte(type.getCode())
        .writeShort(ErrorCode.NONE.getCode())
        .writeInt(requestId);
  }

  /** Sets the length field to cover all readable bytes. */
  public static void endFrame(ByteBuf frame) {
    frame.setInt(frame.readerIndex(), frame.readableBytes() - LENGTH_FIELD_SIZE);
  }

  /**
   * Returns the size of the frame that starts a stream of at least {@link #HEADER_SIZE} bytes.
   *
   * @throws PomeloException if the length or version is invalid, after which the stream is unusable
   */
  public static int getValidatedSize(ByteBuf stream) {
    long size = stream.getUnsignedInt(stream.readerIndex()) + LENGTH_FIELD_SIZE;
    if (size < HEADER_SIZE || size > Limits.MAX_FRAME_BYTES) {
      throw Wire.newMalformedException(
          "size "
              + size
              + " is outside the range "
              + HEADER_SIZE
              + " to "
              + Limits.MAX_FRAME_BYTES
              + " bytes");
    }
    int version = stream.getUnsignedByte(stream.readerIndex() + VERSION_OFFSET);
    if (version != VERSION) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_VERSION,
          "protocol version " + version + " is not supported; expected " + VERSION);
    }
    return (int) size;
  }

  public static FrameType getType(ByteBuf frame) {
    return FrameType.fromCode(frame.getUnsignedByte(frame.readerIndex() + TYPE_OFFSET));
  }

  public static ErrorCode getErrorCode(ByteBuf frame) {
    return ErrorCode.fromCode(getFlagsAndErrorCode(frame) & ERROR_CODE_MASK);
  }

  public static boolean hasFlag(ByteBuf frame, int flag) {
    return (getFlagsAndErrorCode(frame) & flag) != 0;
  }

  public static void addFlag(ByteBuf frame, int flag) {
    frame.setShort(frame.readerIndex() + ERROR_CODE_OFFSET, getFlagsAndErrorCode(frame) | flag);
  }

  private static int getFlagsAndErrorCode(ByteBuf frame) {
    return frame.getUnsignedShort(frame.readerIndex() + ERROR_CODE_OFFSET);
  }

  /** Returns the validated size that the body of a compressed frame expands to. */
  public static int getDecompressedBodySize(ByteBuf frame) {
    return Lz4Codec.getOriginalSize(getBody(frame), MAX_BODY_BYTES);
  }

  /**
   * Returns the original of a compressed frame, without flags. The caller owns it.
   *
   * @throws PomeloException if the body is invalid
   */
  public static ByteBuf decompressFrame(ByteBufAllocator allocator, Lz4Codec codec, ByteBuf frame) {
    ByteBuf header = frame.slice(frame.readerIndex(), HEADER_SIZE);
    ByteBuf original = codec.decompress(allocator, header, getBody(frame), MAX_BODY_BYTES);
    endFrame(original);
    return original.setShort(ERROR_CODE_OFFSET, getFlagsAndErrorCode(frame) & ERROR_CODE_MASK);
  }

  public static int getRequestId(ByteBuf frame) {
    return frame.getInt(frame.readerIndex() + REQUEST_ID_OFFSET);
  }

  /** Returns the body as a slice that shares the frame's reference count. */
  public static ByteBuf getBody(ByteBuf frame) {
    return frame.slice(frame.readerIndex() + HEADER_SIZE, frame.readableBytes() - HEADER_SIZE);
  }
}
