package io.pomelo.storage.log;

import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Maps log positions to segment files. Segment {@code n} starts at position {@code n *
 * segmentSize}.
 *
 * @param linkedFile replaces the files of the directory for a {@link LinkedSegment}
 */
record SegmentFiles(
    FileSystem fileSystem,
    Path directory,
    long segmentSize,
    OpenMode writeMode,
    @Nullable Path linkedFile) {
  private static final Pattern NAME_PATTERN = Pattern.compile("(\\d{20})\\.log");

  SegmentFiles(FileSystem fileSystem, Path directory, long segmentSize, OpenMode writeMode) {
    this(fileSystem, directory, segmentSize, writeMode, null);
  }

  /** Returns the first position of each segment file in {@code directory}, in ascending order. */
  static List<Long> listBasePositions(FileSystem fileSystem, Path directory) throws IOException {
    return fileSystem.listNames(directory).stream()
        .map(NAME_PATTERN::matcher)
        .filter(Matcher::matches)
        .map(matcher -> Long.parseLong(matcher.group(1)))
        .toList();
  }

  long getSegment(long position) {
    return position / segmentSize;
  }

  long getFileOffset(long position) {
    return position % segmentSize;
  }

  /** Returns how many of the {@code length} bytes at {@code position} are in its segment. */
  int getLengthInSegment(long position, int length) {
    return (int) Math.min(length, segmentSize - getFileOffset(position));
  }

  Path getFile(long segment) {
    return linkedFile != null
        ? linkedFile
        : directory.resolve(String.format(Locale.ROOT, "%020d.log", segment * segmentSize));
  }

  /** Returns whether the segment's file has another hard link, for which it must stay unchanged. */
  boolean isShared(long segment) throws IOException {
    return fileSystem.countLinks(getFile(segment)) > 1;
  }

  CorruptionException newCorruptionException(long position, String reason) {
    return new CorruptionException(
        getFile(getSegment(position)),
        getFileOffset(position),
        reason + " (log position " + position + ")");
  }

  CorruptionException newWrongTermException(long position, long term, long expectedTerm) {
    return newCorruptionException(
        position, "the entry has term " + term + ", expected " + expectedTerm);
  }

  CorruptionException describeReadFailure(long position, IOException failure) {
    return failure instanceof CorruptionException corruption
        ? corruption
        : newCorruptionException(position, CorruptionException.describeReadFailure(failure));
  }

  /** Returns the log position of a result of {@link #newCorruptionException}. */
  static long getPosition(CorruptionException failure) {
    return Long.parseLong(
            NAME_PATTERN
                .matcher(String.valueOf(failure.getFile().getFileName()))
                .replaceFirst("$1"))
        + failure.getFileOffset();
  }
}
