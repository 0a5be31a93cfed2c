# An interrupted split delayed the timers of Remoting consumers

- **Found by:** An independent model that tested stock clients.
- **Symptom:** Two minutes after an interrupted `topic alter --queues`, timers were up to 9.6 s late in groups of two push consumers.
- **Cause:** The withdrawal of the announcement shrinks the route, and also ended the suspension of rebalances. Members get the smaller route up to 30 s apart, so a queue had no member.
- **Fix:** A withdrawal is a change of the route like the announcement: rebalances are suspended for `split-delay` after it.
- **Test:** `WithdrawnSplitScenarioTest`.
- **Remaining:** A member that joins or leaves in that time ends the suspension, as [during the announcement](remoting-timers-late-after-rebalance.md).
