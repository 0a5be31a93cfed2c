package io.pomelo.storage.queue;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.file.Blocks;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of an entry: a prefix of its words in an {@link EntryBatch}. All blocks of a file
 * have one format, so a repair knows how many entries a damaged block can hold.
 */
enum EntryFormat {
  /** Without the routing hash and the record's checksum. Groups write it up to version 3. */
  NARROW(1, EntryBatch.ENTRY_WORDS - 1),
  WIDE(2, EntryBatch.ENTRY_WORDS);

  private final int code;
  private final int wordCount;

  EntryFormat(int code, int wordCount) {
    this.code = code;
    this.wordCount = wordCount;
  }

  /** Returns the format of the entries that a group appends at {@code formatVersion}. */
  static EntryFormat ofFormatVersion(int formatVersion) {
    return formatVersion >= FormatVersion.V4 ? WIDE : NARROW;
  }

  static @Nullable EntryFormat findByCode(int code) {
    return code == NARROW.code ? NARROW : code == WIDE.code ? WIDE : null;
  }

  /** Returns the version in the header of a block. */
  int getCode() {
    return code;
  }

  int getWordCount() {
    return wordCount;
  }

  int getEntryBytes() {
    return wordCount * Long.BYTES;
  }

  int getMaxBlockEntries() {
    return (Blocks.SIZE - EntryBlock.HEADER_BYTES) / getEntryBytes();
  }

  int countBlocks(int entryCount) {
    return Math.ceilDiv(entryCount, getMaxBlockEntries());
  }
}
