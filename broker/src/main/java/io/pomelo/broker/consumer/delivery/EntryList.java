package io.pomelo.broker.consumer.delivery;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.record.MessageRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * {@link DeliveryEntries} whose records are still in the buffers that they were found in. Those are
 * retained until {@link #release}, so that another thread can do the copying.
 */
final class EntryList {
  // A record is its offset, its id, its source, size and index in one word, and its queue id. A gap
  // is the complement of its start offset, its end offset, an unused word and its queue id.
  private static final int WORDS_PER_ENTRY = 4;

  /** Set in the third word if the record is in the source that follows the previous record's. */
  private static final long NEXT_SOURCE_FLAG = Long.MIN_VALUE;

  private final List<ByteBuf> sources = new ArrayList<>();
  private long[] words = new long[8 * WORDS_PER_ENTRY];
  private int wordCount;
  private int encodedSize;

  int getEncodedSize() {
    return encodedSize;
  }

  /** The encoded record names {@code queueId}, although the stored one may name an ancestor. */
  void addRecord(int queueId, long offset, long recordId, ByteBuf source, int index, int size) {
    long location = (long) size << Integer.SIZE | index;
    if (!isLastSource(source)) {
      sources.add(source.retain());
      location |= NEXT_SOURCE_FLAG;
    }
    addEntry(offset, recordId, location, queueId);
    encodedSize += DeliveryEntries.RECORD_PREFIX_SIZE + size;
  }

  void addGap(int queueId, long startOffset, long endOffset) {
    int last = wordCount - WORDS_PER_ENTRY;
    if (last >= 0
        && words[last] < 0
        && words[last + 1] == startOffset
        && words[last + 3] == queueId) {
      words[last + 1] = endOffset;
      return;
    }
    addEntry(~startOffset, endOffset, 0, queueId);
    encodedSize += DeliveryEntries.GAP_SIZE;
  }

  void writeEntries(ByteBuf target) {
    target.ensureWritable(encodedSize);
    int sourceIndex = -1;
    for (int i = 0; i < wordCount; i += WORDS_PER_ENTRY) {
      int queueId = (int) words[i + 3];
      if (words[i] < 0) {
        DeliveryEntries.writeGap(target, queueId, ~words[i], words[i + 1]);
        continue;
      }
      long location = words[i + 2];
      sourceIndex += (location & NEXT_SOURCE_FLAG) == 0 ? 0 : 1;
      DeliveryEntries.writeRecordPrefix(target, words[i], words[i + 1]);
      int recordIndex = target.writerIndex();
      target.writeBytes(
          sources.get(sourceIndex),
          (int) location,
          (int) ((location & ~NEXT_SOURCE_FLAG) >>> Integer.SIZE));
      if (MessageRecord.getQueueId(target, recordIndex) != queueId) {
        MessageRecord.setQueueId(target, recordIndex, queueId);
      }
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

  private void addEntry(long first, long second, long third, int queueId) {
    if (wordCount == words.length) {
      words = Arrays.copyOf(words, 2 * wordCount);
    }
    words[wordCount] = first;
    words[wordCount + 1] = second;
    words[wordCount + 2] = third;
    words[wordCount + 3] = queueId;
    wordCount += WORDS_PER_ENTRY;
  }
}
