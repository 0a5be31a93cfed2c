package io.pomelo.simulation.check;

import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.storage.index.IndexEntries;
import java.util.HashMap;
import java.util.Map;

/**
 * What the replicas of one broker group have shown so far. The first observation binds all later
 * ones.
 */
final class GroupHistory {
  private record Slot(int queueId, long offset) {}

  private record IndexEntry(
      long position, int size, int tagHash, int keyHash, long visiblePosition) {}

  private final Kernel kernel;
  private final Map<Long, Map<String, Long>> digestsByPosition = new HashMap<>();
  private final Map<Slot, IndexEntry> entriesBySlot = new HashMap<>();
  private final Map<Long, Slot> slotsByPosition = new HashMap<>();

  GroupHistory(Kernel kernel) {
    this.kernel = kernel;
  }

  void checkDigest(Machine machine, long position, Map<String, Long> digest) {
    Map<String, Long> expected = digestsByPosition.computeIfAbsent(position, _ -> new HashMap<>());
    digest.forEach(
        (part, value) -> {
          if (!expected.computeIfAbsent(part, _ -> value).equals(value)) {
            kernel.failRun(
                "replica state: '"
                    + part
                    + "' of "
                    + machine
                    + " differs from an earlier observation at position "
                    + position);
          }
        });
  }

  void checkIndexEntries(Machine machine, int queueId, IndexEntries entries) {
    for (int index = 0; index < entries.getCount(); index++) {
      Slot slot = new Slot(queueId, entries.getFirstOffset() + index);
      IndexEntry entry =
          new IndexEntry(
              entries.getPosition(index),
              entries.getSize(index),
              entries.getTagHash(index),
              entries.getKeyHash(index),
              entries.getVisiblePosition(index));
      IndexEntry expectedEntry = entriesBySlot.computeIfAbsent(slot, _ -> entry);
      Slot expectedSlot = slotsByPosition.computeIfAbsent(entry.position(), _ -> slot);
      if (!entry.equals(expectedEntry) || !slot.equals(expectedSlot)) {
        kernel.failRun(
            "I2: "
                + machine
                + " has "
                + entry
                + " in "
                + slot
                + ", but "
                + expectedEntry
                + " was seen there, and this record in "
                + expectedSlot);
      }
    }
  }
}
