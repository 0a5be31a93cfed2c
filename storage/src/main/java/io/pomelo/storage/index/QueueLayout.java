package io.pomelo.storage.index;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the lower offsets of a queue are stored that was split or moved. It is replicated state.
 *
 * @param parts ascending, and below {@code ownStartOffset}. Offsets in no part have expired
 * @param ownStartOffset the first offset in the queue's own index
 * @param denseStartOffset from it on, each offset holds a message of this queue
 * @param expiredPosition the visible position below which the parts' messages have expired
 * @param filter applies to all parts; null unless the queue is the result of a split in this group
 * @param prefix null unless the queue, or an ancestor, was imported. Below format version 5, it is
 *     also null instead of empty
 */
public record QueueLayout(
    List<IndexPart> parts,
    long ownStartOffset,
    long denseStartOffset,
    long expiredPosition,
    @Nullable KeyFilter filter,
    @Nullable PrefixScale prefix)
    implements Encodable {
  /** That of every other queue. */
  static final QueueLayout PLAIN = new QueueLayout(List.of(), 0, 0, 0, null, null);

  public QueueLayout {
    parts = parts.stream().filter(part -> part.startOffset() < part.endOffset()).toList();
  }

  static QueueLayout decode(ByteBuf source) {
    return new QueueLayout(
        Wire.readList(source, IndexPart::decode),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        source.readBoolean() ? KeyFilter.decode(source) : null,
        source.readBoolean() ? PrefixScale.decode(source) : null);
  }

  /** Returns the first part that ends above {@code offset}, or null. */
  public @Nullable IndexPart findPart(long offset) {
    for (int index = 0; index < parts.size(); index++) {
      if (offset < parts.get(index).endOffset()) {
        return parts.get(index);
      }
    }
    return null;
  }

  /** Returns what selects the queue's entries in one of its parts, or null if all are its own. */
  public @Nullable KeyFilter findFilter(IndexPart part) {
    if (part instanceof IndexPart.Imported imported && imported.keyRange() != null) {
      HashRange range = filter == null ? imported.keyRange() : filter.range();
      return new KeyFilter(range, range, Long.MAX_VALUE);
    }
    return filter;
  }

  public IndexPart.@Nullable Remote findRemotePart() {
    for (IndexPart part : parts) {
      if (part instanceof IndexPart.Remote remote) {
        return remote;
      }
    }
    return null;
  }

  /** Returns the position of the command that ended the queue's last move, or 0. */
  public long getActivationPosition() {
    return prefix == null ? 0 : prefix.getEndPosition();
  }

  /** Returns whether the record at {@code position} may be in the prefix without being imported. */
  public boolean mayHaveInPrefix(long position) {
    return prefix != null && position < prefix.getEndPosition();
  }

  /**
   * Returns the bytes that a move has added to the record of an entry. The queue was hidden until
   * its activation, so all that was stored or visible before then is imported. In a merged queue,
   * the result is an upper bound.
   */
  public int getOriginBytes(long position, int size, long visiblePosition) {
    return mayHaveInPrefix(Math.min(position, visiblePosition))
            && size >= MessageRecord.HEADER_SIZE + RecordOrigin.PROPERTY_SIZE
        ? RecordOrigin.PROPERTY_SIZE
        : 0;
  }

  /** Returns whether a read from {@code offset} begins in the remote prefix. */
  public boolean isRemote(long offset) {
    return findPart(offset) instanceof IndexPart.Remote;
  }

  /**
   * Returns a number that changes when the stored messages from {@code offset} on do, other than by
   * appends and expiry.
   */
  public int computeRevision(long offset) {
    IndexPart.Remote remote = findRemotePart();
    return Objects.hash(
        filter, prefix, remote != null && offset < remote.endOffset() ? remote.startOffset() : -1);
  }

  /** Returns one more than the highest visible position in the parts, or 0. */
  public long getVisibleEndPosition() {
    if (parts.isEmpty()) {
      return 0;
    }
    return parts.getLast() instanceof IndexPart.Inherited inherited
        ? inherited.lastVisiblePosition() + 1
        : Objects.requireNonNull(prefix).getEndPosition();
  }

  /** Returns the expected share of the offsets around {@code offset} that hold a message. */
  public double estimateDensity(long offset) {
    IndexPart part = findPart(offset);
    if (filter == null || part == null) {
      return 1;
    }
    // The parts of an import precede those of the first split.
    HashRange storedRange =
        parts.stream()
            .filter(other -> other.endOffset() >= part.endOffset())
            .flatMap(
                other ->
                    other instanceof IndexPart.Inherited inherited
                        ? Stream.of(inherited.storedRange())
                        : Stream.empty())
            .findFirst()
            .orElse(filter.firstRange());
    return (double) filter.range().getWidth() / storedRange.getWidth();
  }

  /** Returns whether a read from {@code offset} differs from one in {@code previous}. */
  boolean isChangedAt(long offset, QueueLayout previous) {
    IndexPart part = findPart(offset);
    return part == null
        || part.startOffset() > offset
        || isRemote(offset) != previous.isRemote(offset)
        || (!isRemote(offset) && expiredPosition != previous.expiredPosition);
  }

  QueueLayout withParts(List<IndexPart> newParts) {
    return new QueueLayout(
        newParts, ownStartOffset, denseStartOffset, expiredPosition, filter, prefix);
  }

  /** Returns the layout in which the entries of the queue's own index are a part too. */
  QueueLayout closeOwnIndex(IndexPart.Inherited own, long newExpiredPosition) {
    List<IndexPart> newParts = new ArrayList<>(parts);
    newParts.replaceAll(
        part -> part instanceof IndexPart.Imported imported ? imported.toShared() : part);
    newParts.add(own);
    return new QueueLayout(
            newParts, own.endOffset(), denseStartOffset, expiredPosition, filter, prefix)
        .expireBefore(newExpiredPosition);
  }

  QueueLayout withFilter(KeyFilter newFilter) {
    return new QueueLayout(
        parts, ownStartOffset, ownStartOffset, expiredPosition, newFilter, prefix);
  }

  /** Drops what became visible below {@code visiblePosition}, as far as that needs no read. */
  QueueLayout expireBefore(long visiblePosition) {
    long position = Math.max(expiredPosition, visiblePosition);
    long offset = prefix == null ? 0 : prefix.toOffset(position);
    for (IndexPart part : parts) {
      if (part instanceof IndexPart.Inherited inherited
          && inherited.lastVisiblePosition() < position) {
        offset = part.endOffset();
      }
    }
    return new QueueLayout(parts, ownStartOffset, denseStartOffset, position, filter, prefix)
        .dropOffsetsBelow(offset);
  }

  QueueLayout dropOffsetsBelow(long offset) {
    return withParts(
        parts.stream()
            .map(part -> part.startOffset() < offset ? part.withStartOffset(offset) : part)
            .toList());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, parts);
    Wire.writeVarLong(target, ownStartOffset);
    Wire.writeVarLong(target, denseStartOffset);
    Wire.writeVarLong(target, expiredPosition);
    encodeOptional(target, filter);
    encodeOptional(target, prefix);
  }

  private static void encodeOptional(ByteBuf target, @Nullable Encodable value) {
    target.writeBoolean(value != null);
    if (value != null) {
      value.encode(target);
    }
  }
}
