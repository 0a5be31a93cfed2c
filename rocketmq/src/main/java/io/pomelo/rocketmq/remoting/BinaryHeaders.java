package io.pomelo.rocketmq.remoting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The binary header format.
 *
 * <pre>
 * i16 code | u8 language | i16 version | i32 opaque | i32 flags | i32 + remark
 * i32 size of the fields | for each field: i16 + name, i32 + value
 * </pre>
 */
final class BinaryHeaders {
  private static final int LANGUAGE_JAVA = 0;

  /** All names and several values of a send have one character. */
  private static final String[] ASCII_STRINGS =
      IntStream.range(0, 128).mapToObj(Character::toString).toArray(String[]::new);

  private BinaryHeaders() {}

  static RemotingHeader decodeHeader(ByteBuf encoded) {
    // One copy to the heap is cheaper than one for each of about 25 strings.
    ByteBuf source = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(encoded));
    int code = source.readShort();
    int version = source.skipBytes(1).readShort();
    int opaque = source.readInt();
    int flags = source.readInt();
    String remark = readString(source, source.readInt());
    int fieldBytes = source.readInt();
    source.writerIndex(source.readerIndex() + fieldBytes);
    Map<String, String> fields = HashMap.newHashMap(JsonHeaders.EXPECTED_FIELD_COUNT);
    while (source.isReadable()) {
      JsonHeaders.addField(
          fields, readString(source, source.readShort()), readString(source, source.readInt()));
    }
    return new RemotingHeader(code, version, opaque, flags, remark, fields);
  }

  static void encodeHeader(ByteBuf target, RemotingHeader header) {
    target.writeShort(header.code()).writeByte(LANGUAGE_JAVA).writeShort(header.version());
    target.writeInt(header.opaque()).writeInt(header.flags());
    writeValue(target, header.remark());
    int sizeIndex = target.writerIndex();
    target.writeInt(0);
    header
        .fields()
        .forEach(
            (name, value) -> {
              byte[] nameBytes = name.getBytes(UTF_8);
              writeValue(target.writeShort(nameBytes.length).writeBytes(nameBytes), value);
            });
    target.setInt(sizeIndex, target.writerIndex() - sizeIndex - Integer.BYTES);
  }

  /** Throws {@link IndexOutOfBoundsException} for a negative or excessive {@code length}. */
  private static String readString(ByteBuf source, int length) {
    if (length == 1 && source.getByte(source.readerIndex()) >= 0) {
      return ASCII_STRINGS[source.readByte()];
    }
    String value = new String(source.array(), source.readerIndex(), length, UTF_8);
    source.skipBytes(length);
    return value;
  }

  private static void writeValue(ByteBuf target, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    target.writeInt(bytes.length).writeBytes(bytes);
  }
}
