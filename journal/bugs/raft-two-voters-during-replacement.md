# A group stops for good if a voter loses its disk while a silent one is replaced

- **Found by:** growth seed 39 of the simulator. It has not been tried on real processes.
- **Symptom:** The controller was moving to an added group. One of its voters was cut off, and another had lost its disk 0.2 s earlier. The controller never had a leader again, although the partition ended and two of its three voters were intact.
- **Cause:** `MembershipReconciler` removes a silent voter before its successor is promoted, and takes a voter for responsive until it has been silent for 1.2 s. The two remaining voters were the leader and the lost directory.
  The leader acts on that uncommitted membership, and its longer log denies the returned voter a vote. By reading, 0.4.0 does the same, and so does the replacement of a broker group's node.
- **Wrong guess:** The run's 9,246 `DISK_FULL` responses suggested a quota. They only followed from the stalled removal.
- **State:** Open. Requiring an answer to the last heartbeat was written and dropped: it only shortens the window, and a deferred removal lets the leader promote first, which [stops a group in another way](stalled-voter-outlasts-its-successors-promotion.md).
  Both orders of two single changes have such a window. Untried: a joint membership, or a leader that withdraws its uncommitted removal.
- **Tests, expected to fail:** `MembershipReconcilerTest`, and the seed in `GrowthSeedsTest`, whose range leaves that seed's verdict to this test.
