# The delay after a slow compaction pass keeps a full group from accepting sends (open)

- **Found by:** an independent model that tested the core.
- **Symptom:** Pending timers retained the start of the log, and a backlog filled the disk. All nodes were paused for 25 s during a pass that freed nothing. After a reset of the backlog, sends got `DISK_FULL` for 95 s, against 4 s without a pause. A leader on saturated cores also refused sends for about 100 s without a pause; the same cause is inferred there, since such a pass is not logged.
- **Cause:** After a pass that changed nothing, `CompactionService` waits four times the pass's elapsed time, without an upper bound. It keeps that delay even if sends are refused and messages have expired since.
- **Proposed fix:** End the delay when messages expire, bound it, and ignore it while sends are refused.
- **Test:** `FullDiskScenarioTest#sendsResumeAfterAPauseDuringACompactionPass` is expected to fail. Its control, with the same pause between two passes, passes.
