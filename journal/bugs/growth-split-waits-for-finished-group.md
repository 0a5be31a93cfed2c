# After a split, healthy groups waited for a group that the subscription had finished

- **Found by:** An independent model that tested native clients on several broker groups.
- **Symptom:** Keys had moved out of a group, which then lost its majority. After a split, 49 of 150 timers of the other groups waited for its return.
- **Cause:** A completed handover was stored only for the queue that received the keys. That queue's successors asked all older generations again.
- **Fix:** `DESCRIBE_HANDOVER` names the sealed queues whose own handover is complete, and their predecessors count as finished. It names none during a suspension,
  because the successor's group may resume first, nor below format version 3, which has no suspensions. Native consumers need the new client.
- **Test:** `GrowthScenarioTest#laterSplitDoesNotNeedTheGroupOfACompletedHandover`, and `#handoverQueryDoesNotNeedTheGroupOfACompletedHandover` for the query that the Remoting adapter uses.
- **Elsewhere:** A reset or a redelivery clears all completions, because it may have moved any generation back. Readers and broadcast consumers store none.
- **Cost:** One optional list in the response. Not measured.
