package io.pomelo.rocketmq.remoting;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.protocol.Wire;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * The JSON header format, which is the clients' default. Every request has one, so no tree is
 * built.
 */
final class JsonHeaders {
  static final int EXPECTED_FIELD_COUNT = 20;

  /** A field takes about 150 bytes of heap, and a request is charged only its size on the wire. */
  private static final int MAX_FIELD_COUNT = 128;

  private static final JsonFactory FACTORY = new JsonFactory();

  private JsonHeaders() {}

  static RemotingHeader decodeHeader(ByteBuf source) {
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(), ByteBufUtil.getBytes(source))) {
      return readHeader(parser);
    } catch (JacksonException e) {
      throw Wire.newMalformedException("JSON header is invalid: " + e.getOriginalMessage());
    }
  }

  static void encodeHeader(ByteBuf target, RemotingHeader header) {
    OutputStream stream = new ByteBufOutputStream(target);
    try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), stream)) {
      generator.writeStartObject();
      generator.writeNumberProperty("code", header.code());
      generator.writeObjectPropertyStart("extFields");
      header.fields().forEach(generator::writeStringProperty);
      generator.writeEndObject();
      generator.writeNumberProperty("flag", header.flags());
      generator.writeStringProperty("language", "JAVA");
      generator.writeNumberProperty("opaque", header.opaque());
      if (!header.remark().isEmpty()) {
        generator.writeStringProperty("remark", header.remark());
      }
      generator.writeNumberProperty("version", header.version());
      generator.writeEndObject();
    }
  }

  static void addField(Map<String, String> fields, String name, String value) {
    fields.put(name, value);
    if (fields.size() > MAX_FIELD_COUNT) {
      throw Wire.newMalformedException("the header has over " + MAX_FIELD_COUNT + " fields");
    }
  }

  private static RemotingHeader readHeader(JsonParser parser) {
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw Wire.newMalformedException("JSON header is not an object");
    }
    int code = 0;
    int version = 0;
    int opaque = 0;
    int flags = 0;
    String remark = "";
    Map<String, String> fields = Map.of();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "code" -> code = parser.getIntValue();
        case "version" -> version = parser.getIntValue();
        case "opaque" -> opaque = parser.getIntValue();
        case "flag" -> flags = parser.getIntValue();
        case "remark" -> remark = parser.getValueAsString("");
        case "extFields" ->
            fields = parser.isExpectedStartObjectToken() ? readFields(parser) : Map.of();
        default -> {}
      }
      parser.skipChildren();
    }
    return new RemotingHeader(code, version, opaque, flags, remark, fields);
  }

  private static Map<String, String> readFields(JsonParser parser) {
    Map<String, String> fields = HashMap.newHashMap(EXPECTED_FIELD_COUNT);
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      String value = parser.getValueAsString();
      if (value != null) {
        addField(fields, name, value);
      }
      parser.skipChildren();
    }
    return fields;
  }
}
