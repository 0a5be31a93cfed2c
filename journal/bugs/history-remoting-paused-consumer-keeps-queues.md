# A paused Remoting consumer kept its queues for 2 minutes

- **Found by:** an independent model that tested recorded histories.
- **Symptom:** Timers were 129.4 s late.
- **Cause:** A member was listed until its connection closed.
- **Fix:** `MemberMonitor` omits a member that has answered no majority of a broker group for 3 s. One node's view is not enough: members that get different lists leave queues unassigned.
- **Test:** `MemberSequenceTest#memberIsOmittedWhileItAnswersNoNode`.
- **Elsewhere:** Transaction checks can still go to a paused producer. A client that never answers a probe is not omitted.
- **Cost:** One probe a second on each idle consumer connection. A pause of over 3 s causes a rebalance, with its duplicates.
