package io.pomelo.broker.repair;

/** The kinds of file that a broker replica has. */
enum StoredFile {
  /** Below the checkpoints, so recovery does not read it. */
  OLD_SEGMENT(""),
  /** Above the checkpoints. */
  NEW_SEGMENT(""),
  COMPACTED_FILE(".*\\.records"),
  LINKED_SEGMENT(".*\\.segment"),
  INDEX_FILE(".*/index/.*\\.queue"),
  INDEX_JOURNAL(".*/index/.*\\.journal"),
  SCHEDULE_FILE(".*/schedule/.*\\.queue"),
  SCHEDULE_JOURNAL(".*/schedule/.*\\.journal"),
  CHECKPOINT(".*/checkpoint-\\d+"),
  MARKER(".*/marker"),
  MANIFEST(".*/manifest\\.[01]"),
  VOTE(".*/vote\\.[01]");

  final String pathPattern;

  StoredFile(String pathPattern) {
    this.pathPattern = pathPattern;
  }
}
