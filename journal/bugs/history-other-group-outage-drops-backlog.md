# Another group's outage dropped a backlog that was within its quota

- **Found by:** an independent model that tested the core on several broker groups.
- **Symptom:** While another group had no majority for 25 s, a healthy group deleted 442 of 650 unconsumed messages of a `drop` topic, at half of its quota.
- **Cause:** `TopicSizeScan` measured only the messages since the outage began, but expired everything before the cutoff that it found among them.
- **Fix:** That cutoff applies only to acknowledged messages. If the topic's new backlog takes the remaining space, its sends are refused.
- **Test:** `SharedTopicOutageScenarioTest#outageDropsNoBacklogThatIsWithinItsQuota`, seen failing before.
- **Elsewhere:** The other two cutoffs, of `--retention-size` and of the quota, measure everything that they expire.
- **Rejected, by reasoning:** refusing by the reserve's quota alone would also stop a stalled topic that already replaces its own messages, and takes no further space.
- **Cost:** A `drop` topic whose consumers have stopped can be refused during an outage.
