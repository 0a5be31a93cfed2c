package io.pomelo.storage.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.KeyHash;
import io.pomelo.storage.log.ReferenceChecksum;
import java.nio.LongBuffer;

/**
 * A reusable array of queue entries. An entry references one message record in the log, and has a
 * 64-bit attribute whose meaning belongs to the user of the queue.
 */
public class EntryBatch {
  public static final int ENTRY_BYTES = 40;

  // The words of an entry: (cross-reference, size), position, (tag hash, low key hash), attribute,
  // (routing hash, checksum). The last is 0 in an entry from before format version 4.
  static final int ENTRY_WORDS = ENTRY_BYTES / Long.BYTES;
  private static final int POSITION_WORD = 1;
  private static final int HASHES_WORD = 2;
  private static final int ATTRIBUTE_WORD = 3;
  private static final int EXTENSION_WORD = 4;

  private final long[] words;
  private long firstOffset;
  private int count;

  public EntryBatch(int capacity) {
    words = new long[capacity * ENTRY_WORDS];
  }

  /** Returns the queue offset of entry 0, in a batch that a read has filled. */
  public final long getFirstOffset() {
    return firstOffset;
  }

  /** Returns the queue offset that follows the last entry. */
  public final long getEndOffset() {
    return firstOffset + count;
  }

  public final int getCount() {
    return count;
  }

  public final int getCapacity() {
    return words.length / ENTRY_WORDS;
  }

  public final boolean isFull() {
    return count == getCapacity();
  }

  public final long getPosition(int index) {
    return words[index * ENTRY_WORDS + POSITION_WORD];
  }

  public final int getSize(int index) {
    return (int) words[index * ENTRY_WORDS];
  }

  public final int getTagHash(int index) {
    return (int) (words[index * ENTRY_WORDS + HASHES_WORD] >> Integer.SIZE);
  }

  /** Returns the record's {@link ReferenceChecksum}. */
  public final int getChecksum(int index) {
    return (int) words[index * ENTRY_WORDS + EXTENSION_WORD];
  }

  /** Returns the low 32 bits of the key hash, which every entry has. */
  public final int getLowKeyHash(int index) {
    return (int) words[index * ENTRY_WORDS + HASHES_WORD];
  }

  /** Returns the key hash. Its high half is 0 unless the entry {@link #hasRoutingHash(int)}. */
  public final long getStoredKeyHash(int index) {
    int routingHash = (int) (words[index * ENTRY_WORDS + EXTENSION_WORD] >> Integer.SIZE);
    return packInts(routingHash, getLowKeyHash(index));
  }

  /** Returns false if only the record's header has the routing hash. */
  public final boolean hasRoutingHash(int index) {
    return hasRoutingHash(getChecksum(index), getStoredKeyHash(index));
  }

  /** As {@link #hasRoutingHash(int)}, for the fields of an entry. */
  public static boolean hasRoutingHash(int checksum, long storedKeyHash) {
    return checksum != ReferenceChecksum.NONE || KeyHash.getRoutingHash(storedKeyHash) != 0;
  }

  /** Returns the routing hash of an entry that {@link #hasRoutingHash(int)}. */
  public final long getRoutingHash(int index) {
    return KeyHash.getRoutingHash(getStoredKeyHash(index));
  }

  public final long getAttribute(int index) {
    return words[index * ENTRY_WORDS + ATTRIBUTE_WORD];
  }

  /** Adds {@code difference} to the offsets of all entries. */
  public final void shiftOffsets(long difference) {
    firstOffset += difference;
  }

  /** Removes all entries. The next one added has the queue offset {@code firstOffset}. */
  public final void reset(long firstOffset) {
    this.firstOffset = firstOffset;
    count = 0;
  }

  public final void addEntry(
      long position, int size, int checksum, int tagHash, long keyHash, long attribute) {
    int base = count * ENTRY_WORDS;
    words[base] = packInts(0, size);
    words[base + POSITION_WORD] = position;
    words[base + HASHES_WORD] = packInts(tagHash, (int) keyHash);
    words[base + ATTRIBUTE_WORD] = attribute;
    words[base + EXTENSION_WORD] = packInts((int) KeyHash.getRoutingHash(keyHash), checksum);
    count++;
  }

  public final void removeLastEntry() {
    count--;
  }

  public final void addEntry(EntryBatch source, int index) {
    System.arraycopy(source.words, index * ENTRY_WORDS, words, count * ENTRY_WORDS, ENTRY_WORDS);
    count++;
  }

  /** Adds the entry at {@code index} of {@code source}, with another {@code attribute}. */
  public final void addEntry(EntryBatch source, int index, long attribute) {
    addEntry(source, index);
    words[(count - 1) * ENTRY_WORDS + ATTRIBUTE_WORD] = attribute;
  }

  protected final void setSize(int index, int size) {
    words[index * ENTRY_WORDS] = packInts(getCrossReference(index), size);
  }

  /** Sets the high half of the key hash. */
  protected final void setRoutingHash(int index, long routingHash) {
    words[index * ENTRY_WORDS + EXTENSION_WORD] = packInts((int) routingHash, getChecksum(index));
  }

  protected final void setAttribute(int index, long attribute) {
    words[index * ENTRY_WORDS + ATTRIBUTE_WORD] = attribute;
  }

  /**
   * Returns the link between the two copies of an entry. In the journal it is the queue id; in a
   * queue it is the low 32 bits of the journal offset.
   */
  final int getCrossReference(int index) {
    return (int) (words[index * ENTRY_WORDS] >> Integer.SIZE);
  }

  final void setCrossReference(int index, int crossReference) {
    words[index * ENTRY_WORDS] = packInts(crossReference, getSize(index));
  }

  /** Adds the {@code entryCount} entries that start at {@code wordIndex} of {@code source}. */
  final void addEntries(LongBuffer source, int wordIndex, int entryCount, EntryFormat format) {
    int wordCount = format.getWordCount();
    if (wordCount == ENTRY_WORDS) {
      source.get(wordIndex, words, count * ENTRY_WORDS, entryCount * ENTRY_WORDS);
    } else {
      for (int i = 0; i < entryCount; i++) {
        int base = (count + i) * ENTRY_WORDS;
        source.get(wordIndex + i * wordCount, words, base, wordCount);
        words[base + EXTENSION_WORD] = 0;
      }
    }
    count += entryCount;
  }

  final void copyEntries(
      int index, int entryCount, LongBuffer target, int wordIndex, EntryFormat format) {
    int wordCount = format.getWordCount();
    if (wordCount == ENTRY_WORDS) {
      target.put(wordIndex, words, index * ENTRY_WORDS, entryCount * ENTRY_WORDS);
    } else {
      for (int i = 0; i < entryCount; i++) {
        target.put(wordIndex + i * wordCount, words, (index + i) * ENTRY_WORDS, wordCount);
      }
    }
  }

  /** Unlike {@link #copyEntries}, this compiles to five stores, without a call. */
  final void copyEntry(int index, LongBuffer target, int wordIndex) {
    for (int word = 0; word < ENTRY_WORDS; word++) {
      target.put(wordIndex + word, words[index * ENTRY_WORDS + word]);
    }
  }

  final void writeEntries(ByteBuf target, EntryFormat format) {
    for (int i = 0; i < count; i++) {
      for (int word = 0; word < format.getWordCount(); word++) {
        target.writeLong(words[i * ENTRY_WORDS + word]);
      }
    }
  }

  private static long packInts(int high, int low) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }
}
