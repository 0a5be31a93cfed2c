# An isolated broker group acknowledged sends to a deleted and recreated topic

- **Found by:** An independent model that tested the core.
- **Symptom:** `topic delete` and `topic create` succeeded while a group was cut off from the controller. It then acknowledged 420 of 500 sends into the deleted queues, and discarded them after the partition.
- **Cause:** Both commands ended at the controller's commit. The group checks a send against its own metadata and the producer's version, which were both old.
- **Fix:** The deletion succeeds, and the name is free, only once every former owner has applied it: see [the design](../confirmed-topic-changes.md). `mqadmin deleteTopic` no longer succeeds just because the name is gone.
- **Test:** `IsolatedGroupScenarioTest#deletionAndRecreation...` and `#restartedController...`.
- **Cost:** While one of the topic's groups is down, the deletion is stored but reports an error, and the name cannot be reused.
