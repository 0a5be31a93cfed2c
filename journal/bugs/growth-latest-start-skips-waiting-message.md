# A start at the latest delivered 1, 3 after a split

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** With a transaction open at the seal, `reset --to-latest` and a new subscription received `created, shipped`.
- **Cause:** `paid` had an offset in the successor before the start, and `created` got one in the sealed queue after it.
- **Fix:** The reset has that of [growth-reset-to-time-skips-waiting-message](growth-reset-to-time-skips-waiting-message.md). From format version
  3, a new subscription is suspended until its leader has asked the sealed queues' groups for their keys, and has made those unacknowledged.
- **Test:** `SplitResetScenarioTest#resetToLatestKeepsTheMessagesBehindATransaction` and `#subscriptionAtLatestKeepsTheMessagesBehindATransaction`.
- **Elsewhere:** Copied and rewound subscriptions use the same step. Readers had it too:
  [growth-latest-reader-skips-waiting-message](growth-latest-reader-skips-waiting-message.md).
- **Cost:** Such a start needs one answer from every group that has sealed queues of the topic.

Two further cases were found by reading, and reproduced in the simulator. Their tests are in `SplitResetScenarioTest`.

| Case | Without the fix | Fix | Test |
|---|---|---|---|
| The successor's group is down at the start, and the transaction is committed and handled before that group asks | `created, shipped` | The request has the time of the start, and the response includes the keys that became visible since | `subscriptionAtLatestKeepsAKeyThatWasHandledDuringAnOutageOfItsSuccessor` |
| The waiting messages need over 1,024 ranges, so the second generation delivers other keys too, which the third skips | `1, 3`, in one of the test's two layouts | The leader proceeds by generation, and a group answers only for queues whose start is final | `subscriptionAtLatestLeavesNoGapInAThirdGeneration` |

The second fix costs one request for each generation and group. If over 16,384 messages of the second generation become unacknowledged, the third
starts at its first message; no test covers that.

Unconfirmed, by reading: the first case remains if the sealed queue's leader runs version 0.2, or if over 524,288 messages that were held at the seal
are released during the outage.

## Below format version 3

The fix above needs new commands, so version 2 still delivered `created, shipped`
(`SplitResetScenarioTest#subscriptionAtLatestBelowFormatVersion3LeavesNoGap`, after a split and after a move).

- **Fix:** Every group of the topic refuses, retryably, a join that would create such a subscription, until all sealed queues report no held key.
- **Cost:** Availability during an upgrade. The start waits for those transactions, and for the sealed queues' leaders, and fails with that cause at its
  request timeout. Existing subscriptions do not wait (`#onlyANewSubscriptionBelowFormatVersion3WaitsForATransaction`).
- **Not tried:** A start that has already returned cannot be refused without skipping later sends. By reading, that leaves the gap for a native consumer
  that starts through another topic in another broker group. Remoting groups have [their own fix](remoting-latest-start-skips-waiting-message.md).
