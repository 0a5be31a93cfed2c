# A start at the latest delivered 1, 3 after a split

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** With a transaction open at the seal, `reset --to-latest` and a new subscription received `created, shipped`.
- **Cause:** `paid` had an offset in the successor before the start, and `created` got one in the sealed queue after it.
- **Fix:** The reset has that of [growth-reset-to-time-skips-waiting-message](bug-growth-reset-to-time-skips-waiting-message.md). From format version
  3, a new subscription is suspended until its leader has asked the sealed queues' groups for their keys, and has made those unacknowledged.
- **Test:** `SplitResetScenarioTest#resetToLatestKeepsTheMessagesBehindATransaction` and `#subscriptionAtLatestKeepsTheMessagesBehindATransaction`.
- **Elsewhere:** Copied and rewound subscriptions use the same step. Readers had it too:
  [growth-latest-reader-skips-waiting-message](bug-growth-latest-reader-skips-waiting-message.md).
- **Cost:** Such a start needs one answer from every group that has sealed queues of the topic.
- **Remaining:** By reading: if the successor's group is down at the start, and the key's transaction is committed and handled before that group asks,
  the gap remains. So does one in a third generation, if the waiting messages need over 1,024 ranges in the second.
