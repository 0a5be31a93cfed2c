# A node rolled back to before a replacement ignores the new member's witness

- **Found by:** an independent model that tested the core.
- **Symptom:** The node elected the new member, and learned of its rollback from it 15 ms later. 200 acknowledged messages were lost.
- **Cause:** A starting replica asked only the peers of its rolled-back membership, and then voted for any candidate.
- **Test:** `ForgottenStateTest#nodeRolledBackToBeforeAReplacementAsksTheNewMember`.
- **Fix:** A replica answers a vote request only once it has seen that candidate's list of stored prefixes, and asks for it otherwise. That also covers the controller, and a known peer that was unreachable at the start.
- **Rejected:** Refusing unknown candidates stops elections after a replacement that the voter has missed.
- **Cost:** 50 ms in an election whose candidate has not yet sent that list to the voter's process.
