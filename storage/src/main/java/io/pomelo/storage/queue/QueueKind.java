package io.pomelo.storage.queue;

import java.util.Locale;

/** What a {@link QueueStore} holds, as far as repair depends on it. */
public enum QueueKind {
  /** Apply never reads the entries, and readers skip an entry whose attribute is 0 as expired. */
  INDEX,
  /** Like {@link #INDEX}, for the messages that other groups have handed over. */
  IMPORTED,
  /** Apply reads the entries, so none can be substituted. */
  SCHEDULE;

  /** Returns the name of the store's subdirectory and checkpoint section. */
  public String getStoreName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
