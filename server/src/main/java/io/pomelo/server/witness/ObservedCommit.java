package io.pomelo.server.witness;

import io.pomelo.protocol.node.CommitPoint;

/**
 * What a witness remembers of a group: the content of a {@link
 * io.pomelo.protocol.node.SignedCommit}.
 */
record ObservedCommit(CommitPoint point, long recordId) {
  static final ObservedCommit NONE = new ObservedCommit(CommitPoint.NONE, 0);

  boolean isNewerThan(ObservedCommit other) {
    return point.isNewerThan(other.point);
  }
}
