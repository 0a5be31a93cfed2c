# A rebuilt node looked healthy before its copy was verified

- **Found by:** An independent model that tested recovery.
- **Symptom:** A rebuilt node became the leader, `replace-node` returned, and the next replacement erased the last intact copy of a record.
- **Cause:** Only the role reported the verification. By reading, a crash, a full disk or damage also lost the mark in the `scrub` file, and a restart resumed the pass beyond unrepaired damage.
- **Fix:** Health reports `replica_recovering` in every role. The `scrub` file names the state directory that it describes, and any other directory except the first counts as
  unverified. The cursor of an unverified store is not saved while a repair is pending.
- **Test:** `SnapshotVerificationTest`.
- **Cost:** A node that was ever rebuilt verifies its files again if it loses its `scrub` file.
