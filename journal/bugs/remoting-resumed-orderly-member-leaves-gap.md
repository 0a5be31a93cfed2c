# A resumed orderly member replays part of a key, and its successor skips the rest

- **Found by:** an independent model that tried to break the fixes of Remoting consumers.
- **Symptom:** After a pause of 50 s, a member replayed a part of a key, and its successor did not repeat the rest. Release 0.2.0 passes
  with that pause.
- **Cause, by reading:** A paused member now loses its queues, but still handles its cached messages when it regains them.
- **Fix:** After a connection's first lock, or one over 25 s after its last, the member's next commit may lower the group's offset, unless it has queried that offset.
- **Test:** `OffsetSequenceTest#orderlyMemberThatRegainsALockRewindsTheGroupToItsOffset` failed without the fix: `expected: "2" but was: "5"`.
  `SelfAssignmentTest#resumptionDoesNotUndoAReset` failed with `expected: 3L but was: 1L`.
- **Elsewhere:** Unconfirmed: a member that crashes between that lock and its next commit still leaves the gap.
  A failure of `PushConsumerScenarioTest` with this fix was [another bug](remoting-repeated-copy-restarts-attempts.md).
- **Cost:** After a change of master, the group's offset can briefly fall to the member's last report.
