package io.pomelo.storage.compaction;

/** The result of one bounded step of a scan on the replica thread. */
public enum ScanStatus {
  COMPLETE,
  /** The step reached its work limit, and the next one can run at once. */
  YIELDED,
  /** A disk read is running. Its completion causes a poll. */
  READING
}
