package io.pomelo.grpc.transport;

import apache.rocketmq.v2.Code;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Parses requests in bounded memory: a field of 2 bytes can become an object of 100. */
final class RequestParser {
  static final int MAX_FIELD_COUNT = 1 << 15;

  private static final int MIN_FIELD_BYTES = 2;

  private RequestParser() {}

  /** Returns the request of the type of {@code prototype}, or throws {@link CallException}. */
  @SuppressWarnings("unchecked") // The parser of a T returns a T.
  static <T extends Message> T parseRequest(T prototype, byte[] bytes) {
    Descriptor type = prototype.getDescriptorForType();
    try {
      if (bytes.length > MAX_FIELD_COUNT * MIN_FIELD_BYTES) {
        countFields(CodedInputStream.newInstance(bytes), type, 0);
      }
      return (T) prototype.getParserForType().parseFrom(bytes);
    } catch (IOException e) {
      throw new CallException(
          Code.BAD_REQUEST, "the " + type.getName() + " is malformed: " + e.getMessage());
    }
  }

  /**
   * Returns {@code previousCount} plus the fields in {@code input}. No request type is recursive.
   */
  private static int countFields(CodedInputStream input, Descriptor type, int previousCount)
      throws IOException {
    int count = previousCount;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (++count > MAX_FIELD_COUNT) {
        throw new CallException(
            Code.PAYLOAD_TOO_LARGE, "the request has more than " + MAX_FIELD_COUNT + " fields");
      }
      int wireType = WireFormat.getTagWireType(tag);
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE
          && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        count = countFields(input, field.getMessageType(), count);
        input.popLimit(outerLimit);
      } else if (wireType == WireFormat.WIRETYPE_START_GROUP || !input.skipField(tag)) {
        throw new IOException("it contains a group, which proto3 does not have");
      }
    }
    return count;
  }
}
