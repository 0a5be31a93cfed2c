package io.pomelo.broker.consumer.delivery;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.consumer.DeliveryEntries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * {@link DeliveryEntries} whose records are still in the buffers that they were found in. Those are
 * retained until {@link #release}, so that another thread can do the copying.
 */
final class EntryList {
  // A record is its offset, its id, and its source, size and index in one word. A gap is the
  // complement
  // of its start offset, its end offset and its queue id.
  private static final int WORDS_PER_ENTRY = 3;

  /** Set in the third word if the record is in the source that follows the previous record's. */
  private static final long NEXT_SOURCE_FLAG = Long.MIN_VALUE;

  private final List<ByteBuf> sources = new ArrayList<>();
  private long[] words = new long[8 * WORDS_PER_ENTRY];
  private int wordCount;
  private int encodedSize;

  int getEncodedSize() {
    return encodedSize;
  }

  void addRecord(long offset, long recordId, ByteBuf source, int index, int size) {
    long location = (long) size << Integer.SIZE | index;
    if (!isLastSource(source)) {
      sources.add(source.retain());
      location |= NEXT_SOURCE_FLAG;
    }
    addEntry(offset, recordId, location);
    encodedSize += DeliveryEntries.RECORD_PREFIX_SIZE + size;
  }

  void addGap(int queueId, long startOffset, long endOffset) {
    addEntry(~startOffset, endOffset, queueId);
    encodedSize += DeliveryEntries.GAP_SIZE;
  }

  void writeEntries(ByteBuf target) {
    target.ensureWritable(encodedSize);
    int sourceIndex = -1;
    for (int i = 0; i < wordCount; i += WORDS_PER_ENTRY) {
      if (words[i] < 0) {
        DeliveryEntries.writeGap(target, (int) words[i + 2], ~words[i], words[i + 1]);
        continue;
      }
      long location = words[i + 2];
      sourceIndex += (location & NEXT_SOURCE_FLAG) == 0 ? 0 : 1;
      DeliveryEntries.writeRecordPrefix(target, words[i], words[i + 1]);
      target.writeBytes(
          sources.get(sourceIndex),
          (int) location,
          (int) ((location & ~NEXT_SOURCE_FLAG) >>> Integer.SIZE));
    }
  }

  /** Releases the buffers and removes all entries. */
  void release() {
    sources.forEach(ByteBuf::release);
    sources.clear();
    wordCount = 0;
    encodedSize = 0;
  }

  @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares the contents.
  private boolean isLastSource(ByteBuf source) {
    return !sources.isEmpty() && sources.getLast() == source;
  }

  private void addEntry(long first, long second, long third) {
    if (wordCount == words.length) {
      words = Arrays.copyOf(words, 2 * wordCount);
    }
    words[wordCount] = first;
    words[wordCount + 1] = second;
    words[wordCount + 2] = third;
    wordCount += WORDS_PER_ENTRY;
  }
}
