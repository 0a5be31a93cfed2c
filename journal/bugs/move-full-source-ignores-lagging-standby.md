# A source that was short of space released history before the owner's standby had it

- **Found by:** a model that read the release of history.
- **Symptom:** The source released a moved queue's history as soon as the owner had copied it. A failover within the ordinary lag of the owner's standby then lost acknowledged messages of any age.
- **Cause:** A source that was short of disk space never waited for that standby, so that an absent standby could not fill the primary's disks.
- **Fix:** It waits 15 s, which covers the ordinary lag and an election in the standby. Only then does it release the history, with a warning.
- **Test:** `QueueHistoryTest#sourceThatIsShortOfSpaceWaitsForALaggingStandby`.
- **Cost:** During a standby's outage, a full source frees that history up to 20 s later, and can refuse sends meanwhile.
- **Unchanged:** After the timeout, `disk-budget` wins, as in early expiry. Waiting without a limit would let the standby's outage stop the primary's sends.
