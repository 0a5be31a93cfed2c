# A Remoting consumer replayed the start of a merged history

- **Found by:** `upgrade_sealed.py --stock-consumer`, with 137 violations of key order.
- **Symptom:** A push or lite-pull consumer that had caught up received the oldest messages of its queue again, and then continued at the end. A key's last handled message could so be its oldest.
- **Cause:** A merge puts the history above the queue's old end. A pull that continues the previous response does not ask the leader, and took the gap for an expiry. Only its next refused commit moved the client.
- **Fix:** While a topic has sealed queues, `MergedOffsets` checks each response that has a gap with the leader. One that has passed a merge is discarded, and the client is moved.
  Merely resolving the next pull again was not enough: the node's metadata may lack the shards yet, and it then serves the pull.
- **Test:** `MergeScenarioTest`.
