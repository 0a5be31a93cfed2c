package io.pomelo.bench.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.bench.checker.OutageInterval;
import io.pomelo.protocol.Units;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The content of a file in which an external fault injector declares the intervals without a
 * majority. Each line is {@code START_MS END_MS}, optionally followed by a {@code #} comment.
 *
 * @param errors a description of each invalid line, or of the failure to read the file
 */
record OutageFile(List<OutageInterval> intervals, List<String> errors) {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** Requiring 13 digits rejects seconds, nanoseconds and a partially written line. */
  private static final Pattern INTERVAL = Pattern.compile("(\\d{13})\\s+(\\d{13})");

  static OutageFile readFile(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        return new OutageFile(
            List.of(),
            List.of(
                "outage file "
                    + file
                    + " exceeds the size limit of "
                    + Units.formatSize(MAX_FILE_BYTES)));
      }
      return parseLines(
          file, new String(bytes, UTF_8).replace(BYTE_ORDER_MARK, "").lines().toList());
    } catch (IOException e) {
      return new OutageFile(List.of(), List.of("cannot read outage file " + file + ": " + e));
    }
  }

  private static OutageFile parseLines(Path file, List<String> lines) {
    List<OutageInterval> intervals = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String content = lines.get(index).replaceFirst("#.*", "").strip();
      OutageInterval interval = parseInterval(content);
      if (interval != null) {
        intervals.add(interval);
      } else if (!content.isEmpty()) {
        errors.add(
            "outage file "
                + file
                + ", line "
                + (index + 1)
                + ": expected 'START_MS END_MS' in Unix milliseconds, with START_MS <= END_MS");
      }
    }
    return new OutageFile(intervals, errors);
  }

  private static @Nullable OutageInterval parseInterval(String content) {
    Matcher matcher = INTERVAL.matcher(content);
    if (!matcher.matches()) {
      return null;
    }
    long startMs = Long.parseLong(matcher.group(1));
    long endMs = Long.parseLong(matcher.group(2));
    return startMs <= endMs ? new OutageInterval(null, startMs, endMs) : null;
  }
}
