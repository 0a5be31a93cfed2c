package io.pomelo.storage.staging;

import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which pages the staging file stores. What limits firing is the most log reads that one
 * second needs, so a full file evicts the pages of distant, small seconds for those of a burst.
 */
final class SlotAdmission {
  /** A second displaces only those with less than the reciprocal share of its timers. */
  private static final int BURST_FACTOR = 4;

  private static final int MAX_VICTIM_CANDIDATES = 8;

  // The shares of the memory that may wait to be written.
  private static final double MAX_BACKLOG_SHARE = 0.375;
  private static final double MAX_BURST_BACKLOG_SHARE = 0.5;

  private final StagingFile file;

  /** The pending seconds that have slots, and some that no longer have any. */
  private final NavigableMap<Long, StagedSecond> owners = new TreeMap<>();

  private boolean isEnabled = true;

  SlotAdmission(StagingFile file) {
    this.file = file;
  }

  /** Disabling frees the slots of all pending seconds. */
  void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
    while (!isEnabled && !owners.isEmpty()) {
      owners.pollFirstEntry().getValue().discardSlots();
    }
  }

  void addOwner(StagedSecond second) {
    owners.put(second.getStartMs(), second);
  }

  void removeOwner(StagedSecond second) {
    owners.remove(second.getStartMs());
  }

  /** Returns whether {@code second} may write a page now. A slot is then free. */
  boolean tryAdmitPage(StagedSecond second) {
    if (!isEnabled || file.getBacklogShare() >= MAX_BURST_BACKLOG_SHARE) {
      return false;
    }
    if (!file.hasFreeSlot() || file.getBacklogShare() >= MAX_BACKLOG_SHARE) {
      StagedSecond victim = findVictim(second);
      if (victim == null) {
        return false;
      }
      if (!file.hasFreeSlot()) {
        victim.discardSlot();
      }
    }
    addOwner(second);
    return true;
  }

  private @Nullable StagedSecond findVictim(StagedSecond second) {
    Iterator<StagedSecond> candidates = owners.descendingMap().values().iterator();
    for (int count = 0; count < MAX_VICTIM_CANDIDATES && candidates.hasNext(); count++) {
      StagedSecond candidate = candidates.next();
      if (!candidate.hasSlots()) {
        candidates.remove();
      } else if (candidate.getTimerCount() * BURST_FACTOR < second.getTimerCount()) {
        return candidate;
      }
    }
    return null;
  }
}
