package io.pomelo.cli.produce;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * Splits a stream into lines of bytes. Unlike {@link java.io.BufferedReader}, it skips an oversized
 * line in bounded memory, and confines invalid UTF-8 to its line.
 */
final class LineReader {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final int READ_BYTES = 64 << 10;

  private final InputStream input;
  private final int maxLineBytes;
  private final ByteBuf unreadBytes = Unpooled.buffer(READ_BYTES);
  private final ByteBuf line = Unpooled.buffer();
  private long lineLength;
  private long lineNumber;
  private boolean endOfInput;

  LineReader(InputStream input, int maxLineBytes) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
  }

  /** Advances to the next line that is not blank, or returns false at the end of the input. */
  boolean readNextLine() throws IOException {
    while (!endOfInput) {
      readLine();
      if (lineLength > maxLineBytes || line.forEachByte(LineReader::isWhitespace) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the current line's number, from 1. Blank lines count. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Returns the current line as a borrowed heap buffer, or throws LIMIT_EXCEEDED. */
  ByteBuf getLine() {
    Limits.checkLimit("line size", lineLength, maxLineBytes, "bytes");
    return line;
  }

  private void readLine() throws IOException {
    line.clear();
    lineLength = 0;
    lineNumber++;
    int length = unreadBytes.bytesBefore((byte) '\n');
    while (length < 0 && !endOfInput) {
      appendToLine(unreadBytes.readableBytes());
      endOfInput = unreadBytes.clear().writeBytes(input, READ_BYTES) < 0;
      length = unreadBytes.bytesBefore((byte) '\n');
    }
    if (length >= 0) {
      appendToLine(length);
      unreadBytes.skipBytes(1);
    }
    // Concatenated files have a byte order mark at the start of each.
    int markLength = BYTE_ORDER_MARK.length;
    if (line.isReadable(markLength)
        && Arrays.equals(line.array(), 0, markLength, BYTE_ORDER_MARK, 0, markLength)) {
      line.skipBytes(markLength);
    }
  }

  private void appendToLine(int length) {
    lineLength += length;
    if (lineLength <= maxLineBytes) {
      line.writeBytes(unreadBytes, length);
    } else {
      unreadBytes.skipBytes(length);
    }
  }

  private static boolean isWhitespace(byte value) {
    return value == ' ' || value == '\t' || value == '\r';
  }
}
