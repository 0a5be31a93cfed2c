package io.pomelo.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.Units;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the small text files that operators edit. */
public final class TextFiles {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFiles() {}

  /** Returns the content of a UTF-8 file of at most 1 MiB, without a byte order mark. */
  public static String readText(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new ConfigurationException(file + " is a directory; expected a file");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new ConfigurationException(
            file + " exceeds the size limit of " + Units.formatSize(MAX_FILE_BYTES));
      }
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw new ConfigurationException(file + " is not encoded in UTF-8", e);
    }
  }
}
