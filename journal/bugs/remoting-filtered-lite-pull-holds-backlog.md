# A lite-pull consumer never acknowledged what its filter skipped

- **Found by:** An independent model that tested stock consumers.
- **Symptom:** The topic reached its quota, and `remove-group` waited forever.
- **Cause:** The client commits only the offset after the last message that `poll` returned.
- **Test:** `OffsetSequenceTest#litePullCommitIncludesTheMessagesThatItsFilterHasSkipped` failed without the fix.
- **Fix:** The node remembers from which offset a connection's consecutive pulls have returned nothing. A report of that offset commits their end.
- **Cost:** The group's offset can exceed the client's.
- **Elsewhere:** After a reconnection, the node did not know what earlier pulls had skipped, so the stall returned. `SkippedRangeCheck` reads the
  messages between the reported offset and the first known pull, and adds them if no member selects one.
  `OffsetSequenceTest#litePullCommitIncludesTheMessagesThatAnEarlierConnectionHasSkipped` failed without it. It begins at the connection's second pull,
  up to 20 s after the first. Until the next report after its end, the group's offset is the client's, and the quota can refuse sends.
- **Remaining case, not tried:** A new group that starts at the end of a long queue reports no offset until it has polled a message there.
