package io.pomelo.raft;

import java.util.List;

/**
 * The nodes of a group.
 *
 * @param voters the directories that elect leaders and commit entries
 * @param learnerIds nodes that copy the log, and become voters once they have caught up
 */
public record Membership(List<Voter> voters, List<Integer> learnerIds) {
  public Membership {
    voters = List.copyOf(voters);
    learnerIds = List.copyOf(learnerIds);
  }

  /** Creates a membership without learners. */
  public Membership(List<Voter> voters) {
    this(voters, List.of());
  }
}
