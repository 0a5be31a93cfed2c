package io.pomelo.rocketmq.remoting;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The two encodings of a header. A response uses the format of its request.
 *
 * <pre>
 * frame: i32 length of the rest | u8 format | u24 header length | header | body
 * </pre>
 */
public enum HeaderFormat {
  JSON(0),
  BINARY(1);

  /** The bytes of a frame that precede its header. */
  public static final int PREFIX_SIZE = 8;

  private final int code;

  HeaderFormat(int code) {
    this.code = code;
  }

  static HeaderFormat fromCode(int code) {
    return switch (code) {
      case 0 -> JSON;
      case 1 -> BINARY;
      default -> throw Wire.newMalformedException("unknown header format " + code);
    };
  }

  /** Decodes all readable bytes of {@code source}, or throws MALFORMED_FRAME. */
  public RemotingHeader decodeHeader(ByteBuf source) {
    return this == JSON
        ? JsonHeaders.decodeHeader(source)
        : Wire.decodeUntrusted(source, "binary header", BinaryHeaders::decodeHeader);
  }

  /** Appends a frame whose body is the concatenation of {@code bodyParts}. */
  public void writeFrame(ByteBuf target, RemotingHeader header, List<byte[]> bodyParts) {
    int start = target.writerIndex();
    target.writeZero(PREFIX_SIZE);
    if (this == JSON) {
      JsonHeaders.encodeHeader(target, header);
    } else {
      BinaryHeaders.encodeHeader(target, header);
    }
    target.setInt(start + Integer.BYTES, code << 24 | (target.writerIndex() - start - PREFIX_SIZE));
    bodyParts.forEach(target::writeBytes);
    target.setInt(start, target.writerIndex() - start - Integer.BYTES);
  }
}
