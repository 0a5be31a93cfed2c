# A follower's collected commit overwrote a reset

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** A consumer that restarted during a replay skipped part of it.
- **Cause:** The follower's batch predated the confirmation, but reached the leader after it.
- **Fix:** Each commit carries its client's request id, and must not precede that client's start. A batch keeps the last report instead of the
  highest.
- **Test:** `SelfAssignmentTest#resetRefusesCommitsThatPrecedeTheirClientsStart`.
- **Elsewhere:** A previous owner's last commit is refused too. A generation that the node assigns would not do, since a node that knows of the reset
  still collects old offsets.
- **Cost:** Format version 3, and 20 bytes for each commit.
