package io.pomelo.storage.index;

/**
 * How a read treats what needs more than the local index. An entry from before format version 4
 * lacks the routing hash, which only its record has.
 */
public enum ReadMode {
  /** For measurements of the disk: like {@link #LOCAL}, and skips the archived entries too. */
  ON_DISK,
  /**
   * Skips the remote prefix, and counts an entry without a routing hash toward an arbitrary one of
   * the siblings that share it.
   */
  LOCAL,
  /** Returns exactly the queue's entries. */
  EXACT,
  /**
   * Like {@link #EXACT}, and may start after archived blocks that have only the keys of siblings.
   */
  SKIPPING,
  /** Like {@link #EXACT}, and each entry of a part has its whole key hash. */
  ROUTED;

  boolean isLocal() {
    return this == ON_DISK || this == LOCAL;
  }
}
