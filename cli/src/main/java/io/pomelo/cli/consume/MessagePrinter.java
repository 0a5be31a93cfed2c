package io.pomelo.cli.consume;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.cli.common.TerminalText;
import io.pomelo.client.MessageHandler;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.StopConsumingException;
import java.io.Flushable;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Prints one buffered line per message. One thread at a time prints; any may call the getters. */
final class MessagePrinter implements MessageHandler, Flushable {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /** Fixed, because rows are printed before the later ones are known. */
  private static final int[] COLUMN_WIDTHS = {5, 8, 16, 12};

  private final PrintWriter writer;
  private final @Nullable JsonGenerator jsonGenerator;
  private final long maxCount;
  private final AtomicLong printedCount = new AtomicLong();
  private volatile boolean hasUnflushedOutput;

  MessagePrinter(PrintWriter writer, boolean isJson, long maxCount) {
    this.writer = writer;
    this.jsonGenerator =
        isJson
            ? JsonFactory.builder()
                .rootValueSeparator("")
                .build()
                .createGenerator(ObjectWriteContext.empty(), writer)
            : null;
    this.maxCount = maxCount;
  }

  long getPrintedCount() {
    return printedCount.get();
  }

  boolean hasUnflushedOutput() {
    return hasUnflushedOutput;
  }

  @Override
  public void handleMessage(ReceivedMessage message) {
    if (getPrintedCount() == maxCount) {
      throw new StopConsumingException("printed " + maxCount + " messages");
    }
    hasUnflushedOutput = true;
    if (jsonGenerator != null) {
      printJson(jsonGenerator, message);
    } else {
      if (getPrintedCount() == 0) {
        printRow("QUEUE", "OFFSET", "KEY", "TAG", "BODY");
      }
      printRow(
          Integer.toString(message.getQueueIndex()),
          Long.toString(message.getOffset()),
          message.getKey(),
          message.getTag(),
          message.getBodyAsString());
    }
    printedCount.incrementAndGet();
  }

  @Override
  public void flush() throws IOException {
    if (jsonGenerator != null) {
      jsonGenerator.flush();
    }
    // checkError flushes, and is the only way in which a PrintWriter reports a failed write.
    if (writer.checkError()) {
      throw new IOException(
          "cannot write to standard output: the pipe is closed or the device failed");
    }
    hasUnflushedOutput = false;
  }

  private static void printJson(JsonGenerator json, ReceivedMessage message) {
    String body = message.getBodyAsString();
    json.writeStartObject();
    json.writeStringProperty("message_id", message.getMessageId());
    printOptionalText(json, "key", message.getKey());
    json.writeStringProperty("body", body);
    if (body.indexOf(REPLACEMENT_CHARACTER) >= 0
        && !Arrays.equals(body.getBytes(UTF_8), message.getBody())) {
      json.writeStringProperty(
          "body_base64", Base64.getEncoder().encodeToString(message.getBody()));
    }
    printOptionalText(json, "tag", message.getTag());
    json.writeObjectPropertyStart("properties");
    message.getProperties().forEach(json::writeStringProperty);
    json.writeEndObject();
    json.writeNumberProperty("queue", message.getQueueIndex());
    json.writeNumberProperty("offset", message.getOffset());
    json.writeName("deliver_at_ms");
    if (message.getDeliverAtMs() == 0) {
      json.writeNull();
    } else {
      json.writeNumber(message.getDeliverAtMs());
    }
    json.writeNumberProperty("received_at_ms", System.currentTimeMillis());
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private static void printOptionalText(JsonGenerator json, String name, String text) {
    if (text.isEmpty()) {
      json.writeNullProperty(name);
    } else {
      json.writeStringProperty(name, text);
    }
  }

  /**
   * JSON escapes keep a line break or terminal escape sequence in a cell from altering the table.
   */
  private void printRow(String... cells) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < cells.length; column++) {
      String text = cells[column].isEmpty() ? "-" : cells[column];
      int cellStart = line.length();
      line.append(TerminalText.quoteIfNeeded(text));
      if (column < COLUMN_WIDTHS.length) {
        line.repeat(' ', Math.max(0, cellStart + COLUMN_WIDTHS[column] - line.length()) + 2);
      }
    }
    writer.write(line.append('\n').toString());
  }
}
