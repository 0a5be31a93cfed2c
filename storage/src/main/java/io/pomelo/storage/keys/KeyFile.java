package io.pomelo.storage.keys;

import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file with the key hashes of {@link #OFFSET_COUNT} offsets of one queue. It is a sequence of
 * pages, each of which is {@code i32 entry..., i32 entry_count, i32 start, i32 end, i32 checksum}.
 * Methods with a {@code directory} block.
 *
 * @param generation the group's restore generation, because a restore reuses offsets
 */
public record KeyFile(long generation, int topicId, int queueId, long startOffset) {
  public static final int OFFSET_COUNT = 1 << 16;

  /** An entry has the low bits of its offset, so those of a page are in one aligned window. */
  static final int WINDOW_OFFSETS = 1 << 10;

  /** The fingerprint that matches every key. */
  static final int ANY_KEY = 0;

  static final int TRAILER_BYTES = 16;

  private static final Pattern NAME =
      Pattern.compile("(\\p{XDigit}{1,16})-(\\d{1,10})-(\\d{1,10})-(\\d{1,18})\\.keys");

  /** The length of an existing file, and the end of the offsets that it claims to cover. */
  record Extent(KeyFile file, long byteCount, long endOffset) {}

  /** Returns null if {@code name} is not that of a key file. */
  static @Nullable KeyFile parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? new KeyFile(
            Long.parseUnsignedLong(matcher.group(1), 16),
            (int) Long.parseLong(matcher.group(2)),
            (int) Long.parseLong(matcher.group(3)),
            Long.parseLong(matcher.group(4)))
        : null;
  }

  /** Returns the high 22 bits of an entry. */
  static int toFingerprint(long wordHash) {
    int fingerprint = (int) wordHash & -WINDOW_OFFSETS;
    return fingerprint == ANY_KEY ? WINDOW_OFFSETS : fingerprint;
  }

  static int toEntry(int fingerprint, long offset) {
    return fingerprint | (int) (offset & (WINDOW_OFFSETS - 1));
  }

  /** Passes the offset of {@code entry}, whose page ends at {@code endOffset}, if it matches. */
  static void matchEntry(int entry, long endOffset, int fingerprint, LongConsumer onMatch) {
    int stored = entry & -WINDOW_OFFSETS;
    if (stored == fingerprint || stored == ANY_KEY) {
      onMatch.accept(((endOffset - 1) & -WINDOW_OFFSETS) | (entry & (WINDOW_OFFSETS - 1)));
    }
  }

  public long getEndOffset() {
    return startOffset + OFFSET_COUNT;
  }

  Path resolvePath(Path directory) {
    return directory.resolve(
        Long.toHexString(generation) + "-" + topicId + "-" + queueId + "-" + startOffset + ".keys");
  }

  /** Returns the length and the last page's end, which only a search verifies. */
  Extent readExtent(FileSystem fileSystem, Path directory) throws IOException {
    try (FileHandle handle = fileSystem.open(resolvePath(directory), OpenMode.READ)) {
      long byteCount = handle.getSize();
      ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES);
      handle.readFully(trailer, Math.max(0, byteCount - TRAILER_BYTES));
      int end = trailer.getInt(8);
      checkPage(trailer.getInt(4) >= 0 && trailer.getInt(4) < end && end <= OFFSET_COUNT);
      return new Extent(this, byteCount, startOffset + end);
    }
  }

  /** Makes a page the end of the file, at {@code fileOffset}. It is not synced. */
  void writePage(
      FileSystem fileSystem,
      Path directory,
      long fileOffset,
      int[] entries,
      long pageStartOffset,
      long pageEndOffset)
      throws IOException {
    ByteBuffer page = ByteBuffer.allocate(entries.length * Integer.BYTES + TRAILER_BYTES);
    page.asIntBuffer().put(entries);
    page.position(entries.length * Integer.BYTES)
        .putInt(entries.length)
        .putInt((int) (pageStartOffset - startOffset))
        .putInt((int) (pageEndOffset - startOffset))
        .putInt(computeChecksum(page, 0, page.capacity()));
    try (FileHandle handle = fileSystem.open(resolvePath(directory), OpenMode.WRITE)) {
      handle.truncate(fileOffset);
      handle.writeFully(page.flip(), fileOffset);
    }
  }

  /**
   * Passes the matching offsets of {@code extent} to {@code onMatch}, in any order. Fails unless
   * its pages are intact and cover all offsets of {@code extent}.
   */
  static void searchPages(
      FileSystem fileSystem, Path directory, Extent extent, int fingerprint, LongConsumer onMatch)
      throws IOException {
    KeyFile file = extent.file();
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(extent.byteCount()));
    try (FileHandle handle = fileSystem.open(file.resolvePath(directory), OpenMode.READ)) {
      handle.readFully(content, 0);
    }
    long endOffset = extent.endOffset();
    for (int endIndex = content.capacity(); endOffset > file.startOffset; ) {
      int trailerIndex = endIndex - TRAILER_BYTES;
      file.checkPage(trailerIndex >= 0);
      int entryCount = content.getInt(trailerIndex);
      file.checkPage(entryCount >= 0 && entryCount <= trailerIndex / Integer.BYTES);
      int startIndex = trailerIndex - entryCount * Integer.BYTES;
      file.checkPage(
          content.getInt(trailerIndex + 8) == endOffset - file.startOffset
              && content.getInt(trailerIndex + 12)
                  == file.computeChecksum(content, startIndex, endIndex));
      for (int index = startIndex; index < trailerIndex; index += Integer.BYTES) {
        matchEntry(content.getInt(index), endOffset, fingerprint, onMatch);
      }
      endOffset = file.startOffset + content.getInt(trailerIndex + 4);
      endIndex = startIndex;
    }
  }

  /** Covers the file's identity, so that a stale block of another file does not pass. */
  private int computeChecksum(ByteBuffer content, int startIndex, int endIndex) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(generation)
            .putInt(topicId)
            .putInt(queueId)
            .putLong(startOffset)
            .array());
    checksum.update(content.slice(startIndex, endIndex - Integer.BYTES - startIndex));
    return (int) checksum.getValue();
  }

  private void checkPage(boolean isValid) throws IOException {
    if (!isValid) {
      throw new IOException(this + " has a torn or damaged page");
    }
  }
}
