# A rejoin undid the deletion of topics and subscriptions

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** A deleted topic's messages reached a later topic of its name. A deleted consumer group was subscribed again, and its backlog made the topic refuse sends.
- **Cause:** Whatever the cluster lacked counted as unshipped, and topics were compared by name.
- **Fix:** What the fenced group had in its shared metadata, and the cluster lacks, stays deleted. The unshipped records of such a topic are listed in `omissions`. An adoption has no shared version, so it still creates both.
- **Test:** `RejoinOutcomeTest#rejoinKeepsCancellationsDeletionsAndConsumedMessages`.
