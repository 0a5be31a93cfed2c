# A topic change that succeeded was reported as failed

- **Symptom:** With several clients that altered one topic, a change that set `min-retention` failed with "finish the upgrade of the nodes" in a cluster at format version 4.
- **Cause:** The client detects a controller of 0.3.0 by the missing setting. It read the newest metadata, in which another client had already cleared it.
- **Fix:** It checks the setting only if the topic has not changed since its own change. If the topic has been deleted since, the error says that the change was applied.
- **Test:** `ConcurrentTopicChangeTest#changesOfOneTopicsMinRetentionAllSucceed`.
- **Limit:** While a node of 0.3.0 leads the controller, a concurrent change of the same topic hides that the setting was dropped. The returned topic shows its absence.
