# A replaced node erases the entries that a promotion has given up

- **Found by:** an independent model that tested the core.
- **Symptom:** A lost node returned after a promotion and its replacement. It erased the only copy of 100 acknowledged messages, without `log_diverged`.
- **Cause:** The controller released a directory once its group was complete. Logs were compared only on an append request, which no leader sends to a replaced node.
- **Test:** `ReleaseScenarioTest#nodeWithAbandonedEntriesKeepsThemAndSucceedsNoMember`; `ReleaseChecker` in all seeds.
- **Fix:** The node [compares its log](../release-comparison.md) with all members before it obeys a release. If they may lack entries, it keeps the log, reports `log_diverged`, and succeeds no member.
- **Cost:** A release takes about a second longer. A former leader whose uncommitted entries a promotion has overruled is kept too, until `storage discard-log`.
