# `mqadmin updateTopic -c` failed for a topic that predated `add-group`

- **Found by:** an independent model that repeated a provisioning script.
- **Symptom:** The added broker answered "exists with 0 queues on this broker, not 4". After `remove-group`, a substitute counted the queues of two brokers.
- **Cause:** Queues keep their broker name when they move, but the check divided them among the present groups.
- **Fix:** If the topic's brokers differ from the present groups, every node also accepts the topic's queue count divided by the number of its brokers.
- **Test:** `TopicUpdateScenarioTest`, seen failing before.
