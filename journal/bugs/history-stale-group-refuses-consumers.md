# A broker group that had missed another group's split refused consumers

- **Found by:** an independent model that checked recorded histories.
- **Symptom:** Group 1 had its majority but no controller, and a queue of group 0 was split. Readers and new members got none of group 1's timers until the partition ended.
- **Cause:** Joins and descriptions demanded the topic's `layoutVersion`, which every group's changes raise.
- **Fix:** They demand `TopicMetadata.computeRequiredVersion`: the newest version that opened a queue of the receiving group. It stays in the layout's restore generation, by which a leader recognizes old topic ids. Topics with sealed queues keep `layoutVersion`.
- **Elsewhere:** A member whose own group has missed a split sent only joins, and lost its lease on all topics. It now sends heartbeats between refused joins. A move's target has the required version before it has activated the queues, so an inspection that lacks a queue repeats its request with `layoutVersion`.
- **Tests:** `StaleGroupScenarioTest`. Its four tests of deliveries were seen failing before.
- **Remaining:** The fix is in the client, so clients of 0.4.0 still wait. A search for messages still needs the whole layout, and times out with that cause.
