package io.pomelo.cli.produce;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.cli.produce.InputLine.TransactionAction;
import io.pomelo.client.Message;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/**
 * Converts one line of JSON to a message. An unknown field is an error: it may be a misspelling.
 */
final class InputLineParser {
  /**
   * Fits the largest message even if each of its bytes is written as a six-character escape, and
   * again in Base64.
   */
  static final int MAX_LINE_BYTES = 31 << 20;

  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .build();

  private final String topic;

  InputLineParser(String topic) {
    this.topic = topic;
  }

  /** Parses the readable bytes of the heap buffer {@code line}, or throws a PomeloException. */
  InputLine parseLine(ByteBuf line) {
    if (!ByteBufUtil.isText(line, UTF_8)) {
      throw newInputException("the line is not valid UTF-8");
    }
    try (JsonParser parser =
        JSON.createParser(
            ObjectReadContext.empty(),
            line.array(),
            line.arrayOffset() + line.readerIndex(),
            line.readableBytes())) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw newInputException("the line must be a JSON object, such as {\"body\":\"text\"}");
      }
      InputLine result = parseFields(parser);
      if (parser.nextToken() != null) {
        throw newInputException(
            "the line must contain only one JSON object, and end with LF or CRLF");
      }
      return result;
    } catch (JacksonException e) {
      // Jackson's advice to enable a parser feature is of no use to a user of the command.
      throw newInputException(
          "invalid JSON: " + e.getOriginalMessage().replaceFirst(": enable `.*", ""));
    }
  }

  private InputLine parseFields(JsonParser parser) {
    Message.Builder message = Message.builder(topic);
    TransactionAction transaction = null;
    String body = null;
    byte[] binaryBody = null;
    boolean wasDelivered = false;
    Long delayMs = null;
    Long deliverAtMs = null;
    for (String field = parser.nextName(); field != null; field = parser.nextName()) {
      if (parser.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (field) {
        case "body" -> body = readString(parser);
        case "body_base64" -> binaryBody = readBase64(parser);
        case "received_at_ms" -> {
          readMillis(parser);
          wasDelivered = true;
        }
        // 'consume --output json' prints these, and the broker assigns them anew.
        case "message_id", "queue", "offset" -> parser.skipChildren();
        case "key" -> message.key(readString(parser));
        case "tag" -> message.tag(readString(parser));
        case "properties" -> readProperties(parser, message);
        case "delay_ms" -> delayMs = readMillis(parser);
        case "deliver_at_ms" -> deliverAtMs = readMillis(parser);
        case "transaction" -> transaction = parseTransactionAction(readString(parser));
        default ->
            throw newInputException(
                "unknown field '"
                    + field
                    + "'; expected body, body_base64, key, tag, properties, delay_ms,"
                    + " deliver_at_ms or transaction");
      }
    }
    if (binaryBody != null) {
      message.body(binaryBody);
    } else if (body != null) {
      message.body(body);
    } else {
      throw newInputException("the required field 'body' is missing");
    }
    if (delayMs != null && deliverAtMs != null) {
      throw newInputException("fields 'delay_ms' and 'deliver_at_ms' are mutually exclusive");
    } else if (delayMs != null) {
      message.delay(Duration.ofMillis(delayMs));
    } else if (deliverAtMs != null && !wasDelivered) {
      // A consumed timer is sent as a plain message, or later messages of its key would overtake
      // it.
      message.deliverAt(Instant.ofEpochMilli(deliverAtMs));
    }
    return new InputLine(message.build(), transaction);
  }

  private static void readProperties(JsonParser parser, Message.Builder message) {
    checkType(parser, JsonToken.START_OBJECT, "an object");
    // Each property takes at least two bytes. Stopping early bounds the memory of a huge object.
    for (int count = 1; parser.nextName() != null; count++) {
      Limits.checkLimit("property count", count, Limits.MAX_PROPERTIES_BYTES / 2, "properties");
      parser.nextToken();
      message.property(checkUnicode(parser.currentName()), readString(parser));
    }
  }

  private static String readString(JsonParser parser) {
    checkType(parser, JsonToken.VALUE_STRING, "a string");
    return checkUnicode(parser.getString());
  }

  /** JSON can escape a lone surrogate, which encoding as UTF-8 would replace by a question mark. */
  private static String checkUnicode(String text) {
    for (int index = 0;
        index < text.length();
        index += Character.charCount(text.codePointAt(index))) {
      if (Character.isSurrogate(text.charAt(index))
          && Character.isBmpCodePoint(text.codePointAt(index))) {
        throw new PomeloException(
            ErrorCode.INVALID_ARGUMENT,
            "a string has a lone surrogate at index " + index + ", which UTF-8 cannot encode");
      }
    }
    return text;
  }

  private static byte[] readBase64(JsonParser parser) {
    try {
      return Base64.getDecoder().decode(readString(parser));
    } catch (IllegalArgumentException e) {
      throw newInputException("field 'body_base64' is not Base64: " + e.getMessage());
    }
  }

  /** Scripts often compute times as floating-point numbers. Rounding up makes no message early. */
  private static long readMillis(JsonParser parser) {
    if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      return (long) Math.ceil(parser.getDoubleValue());
    }
    checkType(parser, JsonToken.VALUE_NUMBER_INT, "a number");
    return parser.getLongValue();
  }

  private static void checkType(JsonParser parser, JsonToken expectedToken, String expectedType) {
    if (parser.currentToken() != expectedToken) {
      String actual =
          switch (parser.currentToken()) {
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "the string '" + parser.getString() + "'";
            default -> parser.getString();
          };
      throw newInputException(
          "field '" + parser.currentName() + "' must be " + expectedType + ", but is " + actual);
    }
  }

  private static TransactionAction parseTransactionAction(String text) {
    for (TransactionAction action : TransactionAction.values()) {
      if (action.name().equalsIgnoreCase(text)) {
        return action;
      }
    }
    throw newInputException(
        "field 'transaction' must be commit, rollback or open, but is '" + text + "'");
  }

  private static PomeloException newInputException(String message) {
    return new PomeloException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
