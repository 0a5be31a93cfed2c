# All topics got `DISK_FULL` while a backlog was copied

- **Found by** an independent model that tested node replacement.
- **Symptom:** A backlog at the start of the log frees nothing until all of it is copied. Other traffic filled the remaining space first.
- **Cause:** Sends took all free space at their own rate, and then had none for the rest of the copy.
- **Fix:** Compaction reports the live bytes that it has yet to copy. An eighth of them, or all free space below 88% if that is less, is released to sends as the copy proceeds.
  The fair queue divides it, so light producers keep their rate. The copy of a prefix that is over 89% live starts at 81% instead of 85%, which left no space to divide.
  On a disk below the budget, segments that the copy has freed count as free space before their deletion.
- **Rejected, without an attempt:** Keeping mostly live segments in place needs a log with gaps, and so new formats for manifests, snapshots and backups.
- **Test:** `BacklogCopyScenarioTest`, whose longest send took 12.9 s before and 1.9 s after, in simulated time.
  `SendRefusalTest#stalledDropTopicAcceptsSendsBesideBacklogsOnDisksJustBelowTheBudget` also failed before.
- **Cost:** Heavy producers are slowed from about 82% instead of stopped at 89%. One that offers more than the paced rate still loses the excess at its send timeout.
