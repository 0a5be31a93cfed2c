package io.pomelo.server.security;

/** The steps that replace a cluster's authority. After each, old and new files work together. */
public enum RotationStep {
  /** Creates the next authority, and trusts both. */
  ADD,
  /** Signs the nodes' certificates with the next authority. */
  SWITCH,
  /** Stops trusting every other authority. */
  RETIRE
}
