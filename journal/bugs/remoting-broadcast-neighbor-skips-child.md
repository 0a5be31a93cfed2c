# A broadcast consumer skipped a split's child if a new consumer shared its connection

- **Found by:** An independent model that tested stock clients.
- **Reported as:** `stock-broadcast-neighbor-skips-child`.
- **Symptom:** A consumer with stored offsets restarted after a split, in one process with a new broadcast group. It skipped all 120 messages of the new queue.
- **Cause:** A query for a queue's end names no group. `BroadcastStarts` took a push consumer for new if anything on its connection had queried the lower queues.
- **Fix:** The connection's burst of queries is gone. A consumer is new only if its own first pulls, including that of queue 0, each have a query of their own, and its report (request 307) has no offset on the broker. It is asked before any of its pulls is answered, since it stores the offset of an empty response.
- **Wrong guess:** First pulls alone fail if the stored offset equals the parent's end, which a neighbor or a lag gauge has queried.
- **Tests:** `BroadcastNeighborScenarioTest`. Four of its cases failed without the fix, among them seeded starts.
- **Cost:** A new push consumer starts a child 1 s later, and its first pulls of a split topic wait for one report. If that fails, it gets the child's messages since the split.
- **Remaining:** A 4.x lite-pull consumer reports no offsets. If it has finished the parent, and its process queries that end without pulling it, its requests equal those of a new consumer.
