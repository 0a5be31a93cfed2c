# A rebuild exceeded `rebuild-rate`

- **Found by:** an independent model that tested automatic replacement.
- **Symptom:** One rebuild copied 96 MiB in 8 s at 1 MiB/s.
- **Cause:** Only reads from the disk were paced, not entries in the leader's tail cache.
- **Fix:** Cached entries are paced too, if the log had them at the follower's first response. Later ones stay exempt, so the rate never delays a standby that is current.
- **Test:** `RebuildRateTest`, which copied ten seconds of data within one.
- **Cost:** A learner or a restarted standby takes the cached part of its backlog at the rate too: 2 s for 256 MiB by default.
