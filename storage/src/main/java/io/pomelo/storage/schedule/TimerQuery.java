package io.pomelo.storage.schedule;

import java.io.IOException;
import java.util.List;

/**
 * Selects pending timers, by due time and then by position.
 *
 * @param fromPosition the lowest position among the timers that are due exactly at {@code fromMs}
 * @param toMs the exclusive end of the due times
 */
public record TimerQuery(long fromMs, long fromPosition, long toMs, Filter filter, int maxCount) {
  /** Tests a timer's reference. */
  @FunctionalInterface
  public interface Filter {
    boolean matchesTimer(int queueId, long position, int keyHash, int size);
  }

  /** A timer that firing has not reached. */
  public record Match(long dueMs, long position, int size, int checksum, boolean isCancelled) {
    /** Returns a key for a search among matches, which are ordered by due time and position. */
    static Match createKey(long dueMs, long position) {
      return new Match(dueMs, position, 0, 0, false);
    }

    Match toCancelled() {
      return new Match(dueMs, position, size, checksum, true);
    }
  }

  /** Receives one call on the replica thread, unless the store closes first. */
  public interface Listener {
    /** Reports all matches before the given due time and position, where the next query starts. */
    void onMatches(List<Match> matches, long nextMs, long nextPosition);

    void onFailure(IOException failure);
  }
}
