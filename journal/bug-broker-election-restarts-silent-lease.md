# An election restarted the lease of a silent consumer

- **Found by:** an independent model whose check saw native timers 7 to 18 s late when consumer and node faults overlapped on a saturated machine.
- **Symptom:** In the simulator, timers were up to 9.0 s late if a consumer lost power or was paused, and the leader failed before its lease had ended.
- **Cause:** The leader suspended a member only if its connection closed, or after an election. The next leader gave every other member a full lease.
- **Test:** `ConsumerFailoverScenarioTest.electionDoesNotRestartTheLeaseOfASilentMember`, seen failing before.
