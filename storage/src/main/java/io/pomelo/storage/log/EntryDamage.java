package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.log.EntryVerifier.DamagedEntry;
import io.pomelo.storage.repair.Damage;
import io.pomelo.storage.repair.DataCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A damaged log entry. Only one leader has written entries of its term, so any intact entry with
 * the same position and term is the right one, whether or not it is committed.
 */
final class EntryDamage implements Damage {
  private final LogRepair repair;
  private final DamagedEntry entry;
  private final long term;
  private final List<ByteBuf> damagedCopies = new ArrayList<>();
  private boolean isRepaired;

  EntryDamage(LogRepair repair, DamagedEntry entry, long term) {
    this.repair = repair;
    this.entry = entry;
    this.term = term;
  }

  @Override
  public CorruptionException getCause() {
    return entry.cause();
  }

  @Override
  public boolean isPending() {
    return !isRepaired && repair.getTermAt(entry.position()) == term;
  }

  @Override
  public boolean canBlockApply(long appliedPosition) {
    return entry.position() >= appliedPosition;
  }

  @Override
  public long getReleasePosition() {
    return repair.findLimit(entry.position()).endPosition() + 1;
  }

  @Override
  public void encodeRequest(ByteBuf target) {
    target.writeLong(entry.position()).writeLong(term);
  }

  @Override
  public void acceptCopy(DataCopy copy, Consumer<Boolean> callback) {
    List<ByteBuf> entries = listValidEntries(copy.content());
    if (entries.isEmpty() && copy.content().isReadable()) {
      damagedCopies.add(copy.content());
      if (damagedCopies.size() == 3) {
        entries =
            listValidEntries(
                mergeByMajority(damagedCopies.get(0), damagedCopies.get(1), damagedCopies.get(2)));
      }
    }
    if (entries.isEmpty()) {
      callback.accept(false);
    } else {
      repair.overwriteEntries(
          entries,
          isWritten -> {
            isRepaired = isWritten;
            callback.accept(isWritten);
          });
    }
  }

  @Override
  public void onAttemptFailed() {
    damagedCopies.clear();
  }

  private List<ByteBuf> listValidEntries(ByteBuf content) {
    List<ByteBuf> entries = new ArrayList<>();
    int offset = 0;
    while (LogEntry.isIntact(content, offset)
        && LogEntry.getPosition(content, offset) == entry.position() + offset
        && LogEntry.getTerm(content, offset) == repair.getTermAt(entry.position() + offset)) {
      int size = LogEntry.getSize(content, offset);
      entries.add(content.slice(offset, size));
      offset += (int) Blocks.alignUp(size);
    }
    return entries;
  }

  /**
   * Recovers an entry that is damaged on all replicas, in different bytes. The checksum verifies
   * the result.
   */
  private static ByteBuf mergeByMajority(ByteBuf first, ByteBuf second, ByteBuf third) {
    byte[] merged =
        new byte
            [Math.max(first.writerIndex(), Math.max(second.writerIndex(), third.writerIndex()))];
    for (int i = 0; i < merged.length; i++) {
      byte value = getByteOrZero(first, i);
      merged[i] = value == getByteOrZero(second, i) ? value : getByteOrZero(third, i);
    }
    return Unpooled.wrappedBuffer(merged);
  }

  private static byte getByteOrZero(ByteBuf content, int index) {
    return index < content.writerIndex() ? content.getByte(index) : 0;
  }
}
