package io.pomelo.storage.queue;

import java.util.ArrayList;
import java.util.List;

/**
 * Appends that are synced together. The replica thread adds to a group until the background
 * executor takes it, so a busy executor waits for the device less often.
 */
final class AppendGroup {
  /** Each append holds a file descriptor until the group is synced. */
  private static final int MAX_APPENDS = 80;

  private final List<FileAppend> appends;
  private final List<Runnable> callbacks = new ArrayList<>();
  private boolean isTaken;

  AppendGroup(List<FileAppend> firstAppends, Runnable onSynced) {
    appends = new ArrayList<>(firstAppends);
    callbacks.add(onSynced);
  }

  synchronized boolean tryAddAppends(List<FileAppend> laterAppends, Runnable onSynced) {
    if (isTaken || appends.size() + laterAppends.size() > MAX_APPENDS) {
      return false;
    }
    appends.addAll(laterAppends);
    callbacks.add(onSynced);
    return true;
  }

  /** Closes the group, and returns its appends in submission order. */
  synchronized List<FileAppend> takeAppends() {
    isTaken = true;
    return appends;
  }

  /** Runs on the replica thread, after the sync. */
  void runCallbacks() {
    callbacks.forEach(Runnable::run);
  }
}
