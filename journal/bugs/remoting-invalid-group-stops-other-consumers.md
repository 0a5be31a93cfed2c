# One invalid group stopped a client's other consumers

- **Found by:** an independent model that tested the clients.
- **Symptom:** The valid group received nothing in 65 s.
- **Cause:** The whole heartbeat was refused.
- **Fix:** The valid groups are registered, and the response still names the error.
- **Test:** `MemberSequenceTest#invalidGroupLeavesTheOtherGroupsOfItsHeartbeatRegistered`.
- **Elsewhere:** Filters that are too long and invalid producer groups are handled alike.
- **Cost:** None.
