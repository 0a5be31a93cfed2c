import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.zip.CRC32;

/** Appends one line per event. Writes are unbuffered, so that SIGKILL loses no recorded event. */
final class History {
  private final FileOutputStream output;

  History(String path) throws IOException {
    output = new FileOutputStream(path, true);
  }

  /** A client thread that died would silently remove its part of the workload. */
  static void haltOnUncaughtException() {
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      error.printStackTrace();
      Runtime.getRuntime().halt(1);
    });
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
    recordEvents(List.<Object[]>of(fields));
  }

  /** Gives all events the same time. */
  void recordEvents(List<Object[]> events) {
    long timeUs = getTimeUs();
    StringBuilder lines = new StringBuilder();
    for (Object[] fields : events) {
      lines.append(timeUs);
      for (Object field : fields) {
        lines.append(' ').append(field);
      }
      lines.append('\n');
    }
    try {
      output.write(lines.toString().getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
