package io.pomelo.bench.checker;

/** What a producer was told about a send. */
public enum SendOutcome {
  ACKNOWLEDGED,
  REFUSED,
  UNKNOWN
}
