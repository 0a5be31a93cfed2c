# A broadcast consumer skipped a split's child if a new consumer shared its connection

- **Found by:** An independent model that tested stock clients.
- **Symptom:** A consumer with stored offsets restarted after a split, in one process with a new broadcast group. It skipped all 120 messages of the new queue.
- **Cause:** A query for a queue's end names no group. `BroadcastStarts` took a push consumer for new if anything on its connection had queried the lower queues.
