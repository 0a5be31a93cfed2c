# An open transaction in a sealed queue stopped another topic's expiry

- **Found by:** An independent model that tested [the fix that caused it](growth-successor-expires-before-predecessor.md). No release had the bug.
- **Symptom:** Acknowledged messages with a retention of 5 s were readable after 48 s. Their topic's sealed queue had only a pending timer, and another topic's had an open transaction.
- **Cause:** `SealedHoldMonitor` asked whether sealed queues were empty only while it had none to ask about held keys. A queue with a held key, or in an unreachable group, stays in that list.
- **Fix:** A request about expiry follows each request about held keys that does not end in a release.
- **Test:** `DropPolicyScenarioTest#openTransactionOfAnotherTopicRetainsNoSuccessor` failed without the fix.
- **Elsewhere:** Each of the two lists rotates, so no entry starves another of its list.
- **Cost:** While both lists have entries, each held batch of queues is asked every 600 ms instead of 100 ms. That only delays expiry.
