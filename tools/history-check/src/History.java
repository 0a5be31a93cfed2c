import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32;

/** Appends tab-separated events with one write each, so that they survive SIGKILL. */
final class History {
  private static final Map<String, Integer> ATTEMPTS = new ConcurrentHashMap<>();
  private static FileOutputStream output;

  static void openFile(String path) throws IOException {
    output = new FileOutputStream(path, true);
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      error.printStackTrace();
      recordEvent("uncaught", thread.getName(), describeError(error));
    });
  }

  static void recordEvent(Object... fields) {
    writeLines(formatEvent(fields));
  }

  static String formatEvent(Object... fields) {
    Instant now = Instant.now();
    StringBuilder line = new StringBuilder().append(now.getEpochSecond() * 1_000_000 + now.getNano() / 1000);
    for (Object field : fields) {
      line.append('\t').append(field);
    }
    return line.append('\n').toString();
  }

  static void writeLines(String lines) {
    try {
      output.write(lines.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Records a handler call, and returns false if the handler must report a failure. */
  static boolean recordDelivery(String group, String id, String topic, String key, byte[] body, Object queue, long offset,
      String brokerId, boolean mayFail) {
    boolean isFailure = mayFail && shouldFail(group, id, topic);
    recordEvent("delivery", group, id, topic, key, computeChecksum(body), queue, offset, brokerId, isFailure ? "failed" : "ok");
    if (topic.equals("orders") && Math.floorMod(String.valueOf(id).hashCode(), 211) == 1) {
      sleepMs(30);
    }
    return !isFailure;
  }

  static boolean shouldFail(String group, String id, String topic) {
    return topic.equals("orders") && Math.floorMod(String.valueOf(id).hashCode(), 1009) == 0
        && ATTEMPTS.merge(group + id, 1, Integer::sum) == 1;
  }

  static long computeChecksum(byte[] body) {
    CRC32 checksum = new CRC32();
    checksum.update(body);
    return checksum.getValue();
  }

  static String describeError(Throwable error) {
    String text = error.getClass().getSimpleName() + ":" + error.getMessage();
    return text.substring(0, Math.min(260, text.length())).replaceAll("\\s+", " ")
        + (error.getCause() == null ? "" : " <- " + describeError(error.getCause()));
  }

  static void sleepMs(long durationMs) {
    long deadline = System.nanoTime() + durationMs * 1_000_000;
    while (System.nanoTime() < deadline) {
      LockSupport.parkNanos(deadline - System.nanoTime());
    }
  }
}
