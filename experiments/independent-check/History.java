import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.zip.CRC32;

/** Appends one line per event. Writes are unbuffered, so that SIGKILL loses no recorded event. */
final class History {
  private final FileOutputStream output;

  History(String path) throws IOException {
    output = new FileOutputStream(path, true);
  }

  static long getTimeUs() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  static long computeChecksum(byte[] body) {
    CRC32 checksum = new CRC32();
    checksum.update(body);
    return checksum.getValue();
  }

  void recordEvent(Object... fields) {
    StringBuilder line = new StringBuilder().append(getTimeUs());
    for (Object field : fields) {
      line.append(' ').append(field);
    }
    try {
      output.write(line.append('\n').toString().getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
