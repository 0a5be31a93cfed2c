package io.pomelo.raft;

/** A replica's part in its group. */
public enum Role {
  LEADER,
  FOLLOWER,
  CANDIDATE,
  /** Copies the log, but neither votes nor counts toward a majority. */
  LEARNER
}
