package io.pomelo.server.backup;

import java.util.HashSet;
import java.util.Set;

/** The states that one cluster had at its backups. They are added from the newest to the oldest. */
final class BackupLineage {
  private final Set<BackupOrigin> origins = new HashSet<>();

  BackupLineage(BackupOrigin newest) {
    origins.add(newest);
  }

  /** Adds {@code earlier} and returns true, if any later state of the cluster continues it. */
  boolean tryAddOrigin(BackupOrigin earlier) {
    if (origins.stream().noneMatch(later -> later.isContinuationOf(earlier))) {
      return false;
    }
    origins.add(earlier);
    return true;
  }
}
