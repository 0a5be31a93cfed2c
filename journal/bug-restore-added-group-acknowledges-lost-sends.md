# After a restore, a group that the backup lacks acknowledges sends that are not delivered

Open, without an attempt. No test shows it yet.

- **Found by:** an independent model that tried to break the fixes of recovery.
- **Symptom:** A group that was added after a backup, and kept running through the restore, acknowledged 62 of 132 sends that no consumer
  got. Release 0.2.0 does not do this.
- **Cause, by reading:** `GroupRemovalGuard` drops the restored metadata, and the group keeps serving. That guard stays, because without it
  a promotion deletes all messages of a healthy group. The group must refuse sends and metadata requests, and report a health issue.
