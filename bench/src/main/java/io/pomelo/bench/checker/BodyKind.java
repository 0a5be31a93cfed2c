package io.pomelo.bench.checker;

/** What follows the header of a {@link MessageBody}. */
public enum BodyKind {
  /** Incompressible bytes. */
  RANDOM,
  /** An order document, cut off at the body's size. */
  JSON
}
