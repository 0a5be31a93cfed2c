# A start that only a move's target answered created no subscription

- **Found by:** The simulator with `--growth`, in 1 of 200 seeds.
- **Symptom:** A new consumer started at the latest and closed while the topic's group was down. Its next start skipped the messages in between.
- **Cause:** A member joins the target of a pending move ahead. That group has no queue of the topic yet, so it creates no subscription, but its answer sufficed for a partial start.
- **Fix:** A start needs the answer of a group that has queues of an application topic.
- **Test:** `MoveStartScenarioTest`.
