package io.pomelo.storage.queue;

import io.netty.buffer.ByteBuf;
import java.nio.LongBuffer;

/**
 * A reusable array of queue entries. An entry references one message record in the log, and has a
 * 64-bit attribute whose meaning belongs to the user of the queue.
 */
public class EntryBatch {
  public static final int ENTRY_BYTES = 32;

  // The words of an entry: (cross-reference, size), position, (tag hash, key hash), attribute.
  static final int ENTRY_WORDS = ENTRY_BYTES / Long.BYTES;
  private static final int POSITION_WORD = 1;
  private static final int HASHES_WORD = 2;
  private static final int ATTRIBUTE_WORD = 3;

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

  public final int getKeyHash(int index) {
    return (int) words[index * ENTRY_WORDS + HASHES_WORD];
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

  public final void addEntry(long position, int size, int tagHash, int keyHash, long attribute) {
    int base = count * ENTRY_WORDS;
    words[base] = packInts(0, size);
    words[base + POSITION_WORD] = position;
    words[base + HASHES_WORD] = packInts(tagHash, keyHash);
    words[base + ATTRIBUTE_WORD] = attribute;
    count++;
  }

  public final void removeLastEntry() {
    count--;
  }

  public final void addEntry(EntryBatch source, int index) {
    System.arraycopy(source.words, index * ENTRY_WORDS, words, count * ENTRY_WORDS, ENTRY_WORDS);
    count++;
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
  final void addEntries(LongBuffer source, int wordIndex, int entryCount) {
    source.get(wordIndex, words, count * ENTRY_WORDS, entryCount * ENTRY_WORDS);
    count += entryCount;
  }

  final void copyEntries(int index, int entryCount, LongBuffer target, int wordIndex) {
    target.put(wordIndex, words, index * ENTRY_WORDS, entryCount * ENTRY_WORDS);
  }

  /** Unlike {@link #copyEntries}, this compiles to four stores, without a call. */
  final void copyEntry(int index, LongBuffer target, int wordIndex) {
    for (int word = 0; word < ENTRY_WORDS; word++) {
      target.put(wordIndex + word, words[index * ENTRY_WORDS + word]);
    }
  }

  final void writeEntries(ByteBuf target) {
    for (int i = 0; i < count * ENTRY_WORDS; i++) {
      target.writeLong(words[i]);
    }
  }

  private static long packInts(int high, int low) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }
}
