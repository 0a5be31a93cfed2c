# A group stops for good if a voter loses its disk while a silent one is replaced

- **Found by:** growth seed 39 of the simulator. It has not been tried on real processes.
- **Symptom:** The controller was moving to an added group. One of its voters was cut off, and another had lost its disk 0.2 s earlier. The controller never had a leader again, although the partition ended and two of its three voters were intact.
- **Cause:** `MembershipReconciler` removed a silent voter before its successor was promoted, and took a voter for responsive until it had been silent for 1.2 s. The two remaining voters were the leader and the lost directory.
  The leader acts on that uncommitted membership, and its longer log denies the returned voter a vote. By reading, 0.4.0 does the same, and so does the replacement of a broker group's node.
- **Wrong guess:** The run's 9,246 `DISK_FULL` responses suggested a quota. They only followed from the stalled removal.
- **Fix:** From format version 5, the successor replaces the voter through a [joint membership](../joint-membership.md). A group keeps the window until its upgrade is finalized, because 0.4.0 cannot count two majorities.
- **Failed:** Requiring an answer to the last heartbeat only shortens the window, and a deferred removal lets the leader promote first, which [stops a group in another way](stalled-voter-outlasts-its-successors-promotion.md).
- **Tests:** `MembershipReconcilerTest`, `ReplacementRandomFaultTest`, and the seed in `GrowthSeedsTest`.
