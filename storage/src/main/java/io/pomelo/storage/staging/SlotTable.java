package io.pomelo.storage.staging;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Checksums;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the slots of the staging file, and encodes the table file from which a restart finds
 * them. Each entry has its own checksum, so a torn or stale table only loses pages.
 */
final class SlotTable {
  static final int ENTRY_BYTES = 32;
  private static final int BLOCK_ENTRIES = Blocks.SIZE / ENTRY_BYTES;
  private static final int READ_BYTES = 1 << 20;

  /** Consecutive blocks of the table file. */
  record Update(long fileOffset, ByteBuffer blocks) {}

  private final int pageSize;
  private final BitSet usedIndexes = new BitSet();
  private final BitSet changedBlocks = new BitSet();
  private @Nullable Slot[] writtenSlots = {};
  private int usedCount;

  /** No slot below this one is free. */
  private int searchStartIndex;

  SlotTable(int pageSize) {
    this.pageSize = pageSize;
  }

  static long computeFileLength(int slotCount) {
    return (long) Math.ceilDiv(slotCount, BLOCK_ENTRIES) * Blocks.SIZE;
  }

  int getUsedCount() {
    return usedCount;
  }

  /** Returns the index after the last used slot. */
  int getEndIndex() {
    return usedIndexes.length();
  }

  int allocateIndex() {
    int index = usedIndexes.nextClearBit(searchStartIndex);
    usedIndexes.set(index);
    usedCount++;
    searchStartIndex = index + 1;
    return index;
  }

  /** Adds an allocated slot to the table file's next update. */
  void addEntry(Slot slot) {
    storeSlot(slot);
    changedBlocks.set(slot.index() / BLOCK_ENTRIES);
  }

  void freeSlot(Slot slot) {
    usedIndexes.clear(slot.index());
    usedCount--;
    searchStartIndex = Math.min(searchStartIndex, slot.index());
    if (slot.index() < writtenSlots.length) {
      writtenSlots[slot.index()] = null;
      changedBlocks.set(slot.index() / BLOCK_ENTRIES);
    }
  }

  /** Returns the changes since the previous call, among the first {@code slotCount} slots. */
  List<Update> takeUpdates(int slotCount) {
    BitSet blocks = changedBlocks.get(0, Math.ceilDiv(slotCount, BLOCK_ENTRIES));
    changedBlocks.clear();
    List<Update> updates = new ArrayList<>();
    for (int first = blocks.nextSetBit(0); first >= 0; ) {
      int end = blocks.nextClearBit(first);
      ByteBuf content = Unpooled.buffer((end - first) * Blocks.SIZE);
      for (int index = first * BLOCK_ENTRIES; index < end * BLOCK_ENTRIES; index++) {
        encodeEntry(index < writtenSlots.length ? writtenSlots[index] : null, content);
      }
      updates.add(new Update((long) first * Blocks.SIZE, content.nioBuffer()));
      first = blocks.nextSetBit(end);
    }
    return updates;
  }

  /**
   * Marks as used, and returns, those of the first {@code slotCount} slots of {@code file} whose
   * entries are intact and whose records are all below {@code endPosition}. Blocks.
   */
  List<Slot> loadSlots(FileHandle file, int slotCount, long endPosition) throws IOException {
    List<Slot> slots = new ArrayList<>();
    long length = Math.min(file.getSize() / ENTRY_BYTES, slotCount) * ENTRY_BYTES;
    for (long offset = 0; offset < length; offset += READ_BYTES) {
      ByteBuffer content = ByteBuffer.allocate((int) Math.min(READ_BYTES, length - offset));
      file.readFully(content, offset);
      ByteBuf entries = Unpooled.wrappedBuffer(content.flip());
      for (int index = (int) (offset / ENTRY_BYTES); entries.isReadable(); index++) {
        Slot slot = decodeEntry(index, entries.readSlice(ENTRY_BYTES));
        if (slot != null && slot.highestPosition() < endPosition) {
          slots.add(slot);
        } else if (slot != null) {
          changedBlocks.set(index / BLOCK_ENTRIES);
        }
      }
    }
    for (Slot slot : slots) {
      usedIndexes.set(slot.index());
      storeSlot(slot);
    }
    usedCount = slots.size();
    return slots;
  }

  private void storeSlot(Slot slot) {
    if (slot.index() >= writtenSlots.length) {
      writtenSlots = Arrays.copyOf(writtenSlots, 2 * slot.index() + 1);
    }
    writtenSlots[slot.index()] = slot;
  }

  private void encodeEntry(@Nullable Slot slot, ByteBuf target) {
    if (slot == null) {
      target.writeZero(ENTRY_BYTES);
      return;
    }
    int start = target.writerIndex();
    target.writeLong(slot.secondMs()).writeLong(slot.highestPosition());
    target.writeInt(slot.length()).writeInt(slot.recordCount()).writeInt(slot.checksum());
    target.writeInt(computeEntryChecksum(target, start));
  }

  private @Nullable Slot decodeEntry(int index, ByteBuf entry) {
    Slot slot =
        new Slot(
            index,
            entry.readLong(),
            entry.readLong(),
            entry.readInt(),
            entry.readInt(),
            entry.readInt());
    return slot.length() > 0 && entry.readInt() == computeEntryChecksum(entry, 0) ? slot : null;
  }

  /** Includes the page size, so that a changed memory budget invalidates the entries. */
  private int computeEntryChecksum(ByteBuf buffer, int start) {
    return Checksums.computeCrc32c(buffer, start, ENTRY_BYTES - Integer.BYTES) ^ pageSize;
  }
}
