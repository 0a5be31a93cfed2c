# After a split, one hanging call of a consumer of 0.3.0 stops all keys of the queue

- **Found by:** An independent model that tested the upgrade from 0.3.0.
- **Reported as:** `growth-split-stalls-old-consumer-behind-hung-call`.
- **Symptom:** No child of the split had an owner until the call returned.
- **Cause:** A split replaces an assignment by a lease of all keys. A client of 0.3.0 never narrows it, and releases it only after its last call.
- **Fix:** A group refuses the reservation of a split while the topic has such a member, and names its consumer group. `topic alter` fails, and a rebalance waits.
- **Cost:** Healthy consumers of 0.3.0 prevent a split too. Draining them first would need more code only for that release.
- **Limits:** A member that joins between the reservation and the split is not seen. The merge of sealed queues creates the same lease, and a queue with a leased key stays unowned if a mixed group's quota selects a member of 0.3.0.
- **Test:** `OutdatedMemberScenarioTest`.
