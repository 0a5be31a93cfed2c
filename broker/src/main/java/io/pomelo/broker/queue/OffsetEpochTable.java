package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.OffsetEpoch;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** The {@link OffsetEpoch}s of the group's queues. They are replicated from format version 3. */
final class OffsetEpochTable {
  private static final String SECTION = "offset-epochs";

  /** Bases are its multiples, so an offset keeps its last seven digits. */
  private static final long BASE_STEP = 10_000_000;

  /** A restore's base grows by one step for each second of record ids, and stays below 2^53. */
  private static final long RECORD_IDS_PER_OFFSET = 100;

  private static final int MAX_DELETED_NAMES = 1024;
  private static final int MAX_RESTORES = 4;

  @SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
  private record Restore(long base, long position, long[] endOffsetsByRow) {
    static Restore decode(ByteBuf source) {
      Restore restore =
          new Restore(source.readLong(), source.readLong(), new long[Wire.readCount(source)]);
      Arrays.setAll(restore.endOffsetsByRow, _ -> Wire.readVarLong(source));
      return restore;
    }

    void encode(ByteBuf target) {
      Wire.writeVarInt(target.writeLong(base).writeLong(position), endOffsetsByRow.length);
      Arrays.stream(endOffsetsByRow).forEach(offset -> Wire.writeVarLong(target, offset));
    }
  }

  /** The base at which each name begins that has lost all its queues here; oldest entry first. */
  private final SequencedMap<String, Long> basesByName = new LinkedHashMap<>();

  private final List<Restore> restores = new ArrayList<>();

  /** The base of the newest restore that is no longer listed. */
  private long lowestBase;

  /** At least the end of every queue that was removed or restored. */
  private long highestEndOffset;

  OffsetEpochTable(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      lowestBase = section.readLong();
      highestEndOffset = section.readLong();
      Wire.readList(section, source -> Map.entry(Wire.readString(source), source.readLong()))
          .forEach(entry -> basesByName.put(entry.getKey(), entry.getValue()));
      restores.addAll(Wire.readList(section, Restore::decode));
    }
  }

  /** Returns the epochs, oldest first, of the queue that has had {@code row} since a position. */
  List<OffsetEpoch> listEpochs(String topicName, int row, long openedPosition) {
    return appendRestores(
        List.of(new OffsetEpoch(getFirstBase(topicName), 0)), 0, row, openedPosition);
  }

  /**
   * Returns the epochs, oldest first, of a queue that had {@code epochs} at log {@code position}.
   */
  List<OffsetEpoch> continueEpochs(List<OffsetEpoch> epochs, long position, int row) {
    List<OffsetEpoch> all = appendRestores(epochs, position, row, position);
    return all.subList(Math.max(0, all.size() - MAX_RESTORES - 1), all.size());
  }

  private List<OffsetEpoch> appendRestores(
      List<OffsetEpoch> earlier, long minPosition, int row, long openedPosition) {
    List<OffsetEpoch> epochs = new ArrayList<>(earlier);
    for (Restore restore : restores) {
      if (restore.position() >= minPosition && restore.base() > earlier.getLast().base()) {
        epochs.add(
            new OffsetEpoch(
                restore.base(),
                openedPosition < restore.position() ? restore.endOffsetsByRow()[row] : 0));
      }
    }
    return epochs;
  }

  boolean hasRestore() {
    return !restores.isEmpty();
  }

  void recordEndOffset(long endOffset) {
    highestEndOffset = Math.max(highestEndOffset, endOffset);
  }

  /**
   * Starts the next queues of {@code topicName} above the recorded ends of its removed ones.
   *
   * @param clockId 0, or the record id of the present time. Its base exceeds the offsets that other
   *     groups have had
   */
  void raiseBase(String topicName, long clockId) {
    long base = Math.max(getFirstBase(topicName), getRestoreBase());
    basesByName.putLast(
        topicName,
        computeBaseAbove(Math.max(clockId / RECORD_IDS_PER_OFFSET, base + highestEndOffset)));
  }

  /** {@code firstRecordId} also exceeds the ids of lost histories, whose bases are unknown. */
  void recordRestore(
      long firstRecordId, long position, long[] endOffsetsByRow, long highestImportedBase) {
    Arrays.stream(endOffsetsByRow).forEach(this::recordEndOffset);
    long highestBase =
        basesByName.values().stream()
            .reduce(Math.max(getRestoreBase(), highestImportedBase), Math::max);
    long base =
        computeBaseAbove(
            Math.max(firstRecordId / RECORD_IDS_PER_OFFSET, highestBase + highestEndOffset));
    restores.add(new Restore(base, position, endOffsetsByRow));
    if (restores.size() > MAX_RESTORES) {
      lowestBase = restores.removeFirst().base();
    }
  }

  /** Forgets the oldest names that {@code metadata} lacks, beyond their limit. */
  void evictDeletedNames(ClusterMetadata metadata) {
    if (basesByName.size() > MAX_DELETED_NAMES) {
      basesByName.reversed().keySet().stream()
          .filter(name -> metadata.findTopic(name) == null)
          .skip(MAX_DELETED_NAMES)
          .toList()
          .forEach(basesByName::remove);
    }
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (highestEndOffset == 0 && basesByName.isEmpty() && restores.isEmpty()) {
      return;
    }
    ByteBuf section = Unpooled.buffer().writeLong(lowestBase).writeLong(highestEndOffset);
    Wire.writeList(
        section,
        basesByName.entrySet(),
        (target, entry) -> {
          Wire.writeString(target, entry.getKey());
          target.writeLong(entry.getValue());
        });
    Wire.writeList(section, restores, (target, restore) -> restore.encode(target));
    builder.addSection(SECTION, section);
  }

  private long getFirstBase(String topicName) {
    return Math.max(lowestBase, basesByName.getOrDefault(topicName, 0L));
  }

  private long getRestoreBase() {
    return restores.isEmpty() ? 0 : restores.getLast().base();
  }

  private static long computeBaseAbove(long offset) {
    return (offset / BASE_STEP + 1) * BASE_STEP;
  }
}
