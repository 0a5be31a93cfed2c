# A Remoting pull consumer repeated an announced queue's committed history

- **Found by:** An independent model that tested stock clients.
- **Symptom:** An idle `MQPullConsumerScheduleService` got 200 of its 400 committed messages again after a split with the default `split-delay`.
- **Cause:** The offset query of an announced queue fails, and the usual callback then pulls at 0. That pull got an empty response, whose offset the client stored and never queried again. A query that fails in an outage had the same effect.
- **Fix:** For 10 s after a failed offset query, or until one succeeds, the node refuses that consumer group's `DefaultMQPullConsumer` pulls at offset 0 of the queue (`FailedQueries`).
- **Rejected:** Refusing all pulls of an announced queue breaks tools, which read every queue of a route, and misses a split between the query and the pull. State for each connection misses older clients, whose connection is closed at a failed query.
- **Tests:** `ChildStartScenarioTest`.
- **Cost:** A deliberate pull at 0 can be refused for 10 s.
- **Remaining, by reading:** The pull is served if the master changes between the query and the pull.
