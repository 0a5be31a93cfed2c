# A Remoting consumer got nothing for 15 to 20 s after its topic was recreated

- **Found by:** an independent model that recorded histories on real processes, without a fault.
- **Symptom:** After a deletion and a creation of the same name, timers were late by the rest of the client's long poll.
- **Cause:** A client has one pull of a queue in flight. That pull waited in the tail of the deleted queue, which the replica drops from the stream without notice.
- **Fix:** A long poll gets an empty response once the node's metadata, which it refreshes every second, lacks the topic's id. That includes the wait of a pull for a removed queue number. Splits, moves, and a replica that stops or installs a snapshot, as in a restore or a rejoin, already end the stream.
- **Test:** `RecreatedTopicScenarioTest`, seen failing before.
- **Rejected:** Ending the stream at a deletion. Every other topic's pulls would be repeated, and the node's metadata could still show the old topic.
