package io.pomelo.protocol.security;

import java.util.Locale;

/** A kind of access. The order of the constants is part of the wire format. */
public enum Privilege {
  /** Send to a topic, and cancel its delayed messages. */
  PRODUCE,
  /** Read a topic's messages. */
  CONSUME,
  /** Create, alter and delete a topic, produce to it and consume it. */
  ADMIN_TOPIC,
  /** Prepare, decide and receive the checks of a producer group's transactions. */
  PRODUCER_GROUP,
  /** Join a consumer group, and use its retry and dead-letter topics. */
  CONSUMER_GROUP,
  /** Reset, delete and join a consumer group. */
  ADMIN_GROUP,
  /** Read the cluster's status, metrics, lag and open transactions. */
  MONITOR,
  /** Do everything that a client can, and manage nodes and credentials. */
  ADMIN;

  /** Returns whether this privilege concerns the cluster instead of named topics or groups. */
  public boolean isClusterWide() {
    return this == MONITOR || this == ADMIN;
  }

  boolean implies(Privilege other) {
    return this == other
        || this == ADMIN
        || (this == ADMIN_TOPIC && (other == PRODUCE || other == CONSUME))
        || (this == ADMIN_GROUP && other == CONSUMER_GROUP);
  }

  /**
   * Returns whether this privilege on a group gives {@code other} on its retry and dead-letter
   * topics.
   */
  boolean impliesOnFailureTopics(Privilege other) {
    return (this == ADMIN_GROUP && ADMIN_TOPIC.implies(other))
        || (this == CONSUMER_GROUP && (other == PRODUCE || other == CONSUME));
  }

  /** Returns the name that the command line uses. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
