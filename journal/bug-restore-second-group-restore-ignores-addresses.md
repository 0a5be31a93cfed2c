# A group that is restored on new hosts stays unreachable after an earlier restore

Open, without an attempt. No test shows it yet.

- **Found by:** an independent model that tried to break the fixes of recovery.
- **Symptom:** A group that was restored a second time, at new addresses, stayed unreachable. Release 0.2.0 does not do this.
- **Cause, by reading:** `ClusterRestore` derives the plan's version from the backup's time, so it is below that of the running cluster.
