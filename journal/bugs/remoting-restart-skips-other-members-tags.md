# A restarted node let members skip each other's messages

- **Found by:** an independent model that tested the Remoting connector.
- **Symptom:** 104 of 200 messages arrived after a restarted node became the master.
- **Cause:** A node reserved messages only for members whose heartbeat it had received.
- **Fix:** From format version 3, each broker group replicates the members' filters (`MemberFilterTable`). A pull waits until its node has loaded them. A pull before its own heartbeat stops at each message on which the filters differ.
- **Test:** `MemberSequenceTest#nodeReservesMessagesForAMemberThatHasSentItNoHeartbeat`, `MemberFilterTableTest`.
- **Elsewhere:** A reconnecting member keeps its filter. A node that starts to serve a consumer group also asks the topic's former broker groups once; no test covers that, and an unreachable group is skipped.
- **Cost:** One request for each consumer group and node every 2 s. The filter of a member that crashed reserves messages for 65 s.
