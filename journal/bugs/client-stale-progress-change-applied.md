# An abandoned attempt of an operator's request undid a later change

- **Found by:** An independent model that tested the operator's commands under partitions.
- **Symptom:** After a partition healed, a redelivered dead letter was lost, a reset to the earliest was undone, and a split topic delivered 1, 2, 3, 7. All commands had succeeded.
- **Cause:** The client repeated a request through a follower, and TCP delivered the first attempt up to a minute later. The leader applied both.
- **Fix:** The client first gets a fencing token. The leader refuses a request whose token precedes its term or another change of the same queue, and the client then takes a new one.
- **Test:** `StaleChangeScenarioTest`.
- **Elsewhere:** `RESET_QUEUE`, `DELETE_SUBSCRIPTION` and the adapter's requests for `mqadmin` are fenced too. A late `SUSPEND_GRANTS` pauses the members for 4 s.
- **Rejected:** Aborting abandoned connections, which misses a paused relay. Remembering operation ids, which misses a command that has failed.
- **Limit:** Clients and leaders of release 0.2.0 keep their behavior. The fix needs no format version.
- **Cost:** One more round trip for each change.
