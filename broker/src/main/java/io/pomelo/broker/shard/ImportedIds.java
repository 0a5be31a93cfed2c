package io.pomelo.broker.shard;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.GlobalRecordId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The original ids of imported transactions and of their delayed messages, which are in no bucket
 * yet. This is replicated state.
 */
public final class ImportedIds implements Encodable {
  /** Two map entries and their keys. */
  public static final int ENTRY_BYTES = 160;

  /** Keeps a repeated decision answerable after the transaction has ended. */
  private static final int MAX_ENDED_COUNT = 8192;

  private final SequencedMap<Long, GlobalRecordId> idsByPosition = new LinkedHashMap<>();
  private final Map<GlobalRecordId, Long> positionsById = new HashMap<>();

  /** Saves all newer records the lookup. */
  private long maxPosition = -1;

  void restoreState(ByteBuf source) {
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      addId(source.readLong(), GlobalRecordId.decode(source));
    }
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, idsByPosition.size());
    idsByPosition.forEach((position, id) -> id.encode(target.writeLong(position)));
  }

  public int getCount() {
    return idsByPosition.size();
  }

  /** Adds an id, and replaces an earlier import of the same record. */
  public void addId(long position, GlobalRecordId id) {
    Long previousPosition = positionsById.put(id, position);
    if (previousPosition != null) {
      idsByPosition.remove(previousPosition);
    }
    idsByPosition.put(position, id);
    maxPosition = Math.max(maxPosition, position);
  }

  public @Nullable GlobalRecordId findId(long position) {
    return position > maxPosition ? null : idsByPosition.get(position);
  }

  /** Returns the position of the record's latest import, or else {@code defaultPosition}. */
  public long findPosition(GlobalRecordId id, long defaultPosition) {
    return positionsById.getOrDefault(id, defaultPosition);
  }

  /** Returns whether a record that {@code groupId} stored first is at a matching position. */
  public boolean hasImportFrom(int groupId, LongPredicate positionFilter) {
    return idsByPosition.entrySet().stream()
        .anyMatch(
            entry -> entry.getValue().groupId() == groupId && positionFilter.test(entry.getKey()));
  }

  /** Forgets all but the newest of the records that are no longer held. */
  public void removeEndedIds(LongPredicate isHeld) {
    List<Long> endedPositions =
        idsByPosition.keySet().stream().filter(position -> !isHeld.test(position)).toList();
    for (long position :
        endedPositions.subList(0, Math.max(0, endedPositions.size() - MAX_ENDED_COUNT))) {
      positionsById.remove(idsByPosition.remove(position));
    }
  }
}
