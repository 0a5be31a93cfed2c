# The delay after a slow compaction pass keeps a full group from accepting sends

- **Found by:** an independent model that tested the core.
- **Symptom:** Pending timers retained the start of the log, and a backlog filled the disk. All nodes were paused for 25 s during a pass that freed nothing. After a reset of the backlog, sends got `DISK_FULL` for 95 s, against 4 s without a pause. A leader on saturated cores also refused sends for about 100 s without a pause; the same cause is inferred there, since such a pass is not logged.
- **Cause:** After a pass that changed nothing, `CompactionService` waited four times the pass's elapsed time, without an upper bound. It kept that delay even if sends were refused and messages had expired since.
- **Fix:** The delay is at most 30 s. It ends after 2 s if space is short, or if the log has grown by 2% of the capacity. Ending it at each expiry was not built: a busy group expires messages every second.
- **Cost:** A node that stays short of space with nothing to free repeats its count after 2 s, instead of after four times the count's duration.
- **Test:** `FullDiskScenarioTest#sendsResumeAfterAPauseDuringACompactionPass`.
