package io.pomelo.protocol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** Measures work as a count that does not depend on the machine. It counts all threads' calls. */
public final class MethodCalls {
  private MethodCalls() {}

  /** Returns how often {@code action} calls any method of {@code type}. */
  public static long countCalls(Class<?> type, Runnable action) {
    try (Recording recording = new Recording()) {
      Path file = Files.createTempFile("method-calls", ".jfr");
      try {
        recording
            .enable("jdk.MethodTiming")
            .with("period", "endChunk")
            .with("filter", type.getName());
        recording.start();
        action.run();
        recording.stop();
        recording.dump(file);
        return RecordingFile.readAllEvents(file).stream()
            .mapToLong(event -> event.getLong("invocations"))
            .sum();
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
