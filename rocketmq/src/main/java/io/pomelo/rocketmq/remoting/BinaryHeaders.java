package io.pomelo.rocketmq.remoting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.HashMap;
import java.util.Map;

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

  private BinaryHeaders() {}

  static RemotingHeader decodeHeader(ByteBuf source) {
    int code = source.readShort();
    int version = source.skipBytes(1).readShort();
    int opaque = source.readInt();
    int flags = source.readInt();
    String remark = readSlice(source, source.readInt()).toString(UTF_8);
    ByteBuf encodedFields = readSlice(source, source.readInt());
    Map<String, String> fields = HashMap.newHashMap(JsonHeaders.EXPECTED_FIELD_COUNT);
    while (encodedFields.isReadable()) {
      fields.put(
          readSlice(encodedFields, encodedFields.readShort()).toString(UTF_8),
          readSlice(encodedFields, encodedFields.readInt()).toString(UTF_8));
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

  private static ByteBuf readSlice(ByteBuf source, int length) {
    if (length < 0) {
      throw Wire.newMalformedException("binary header has the negative length " + length);
    }
    return source.readSlice(length);
  }

  private static void writeValue(ByteBuf target, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    target.writeInt(bytes.length).writeBytes(bytes);
  }
}
