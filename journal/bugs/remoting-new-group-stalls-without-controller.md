# A new Remoting group could not start without the controller

- **Found by:** an independent model that tested the clients.
- **Symptom:** `start()` timed out 5 of 5 times with the recommended settings.
- **Cause:** The retry topic's route query and each heartbeat waited over 2 s for the controller.
- **Fix:** The query and a group's first heartbeat wait 0.5 s at most, and later heartbeats not at all. The members rebalance once the topic exists.
- **Test:** `SessionLimitsTest#heartbeatAndRouteQueryWaitBrieflyForAMissingRetryTopic`.
- **Elsewhere:** The route query for another missing topic still waits, since only the controller can tell whether it exists.
- **Cost:** None.
