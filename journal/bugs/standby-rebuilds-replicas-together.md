# A standby that is behind the retained log rebuilds two replicas together

- **Found by:** the model that built the standby, by reading.
- **Symptom:** After a long outage of the link, the relay was rebuilt, and then both other replicas erased their logs at once. The standby had one copy meanwhile.
- **Cause:** Each replica restarted its log as soon as its source lacked the next entry.
- **Test:** `StandbyTest#standbyBehindTheRetainedLogRebuildsOneReplicaAtATime`.
- **Fix:** A replica with a complete state and a local source waits while a peer is rebuilding, or has a lower id and needs to. The existing statuses show both.
- **Wrong guess:** That sufficed in only 3 of 8 seeds, because replicas can become relays at once when the link returns. Each rebuild now waits 500 ms for that to settle.
- **Limit:** It waits for 30 minutes at most, since a status does not tell a rebuild from a peer that is stuck or diverged.
- **Cost:** The last replica is current one rebuild later. A majority is not delayed, unless the preceding peer is stuck.
