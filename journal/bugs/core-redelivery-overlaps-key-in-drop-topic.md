# A redelivered copy runs beside another call of its key

- **Found by:** an independent model that tried to break the retention fixes.
- **Symptom:** One ordered consumer ran a redelivered dead letter while a call of the same key was running.
- **Cause:** A copy arrives through the retry topic, and a consumer serialized keys within one topic. A fix had made every redelivery in a `drop` topic a copy.
- **Fix:** Those topics [redeliver the original again](history-redelivered-letter-dropped-by-quota.md). A copy is still needed if the original has
  expired or a filter skips it. A consumer that orders by key therefore serializes a copy with the calls of its original's topic and key.
- **Test:** `DropPolicyScenarioTest#redeliveryOverlapsNoCallOfItsKey` and `#redeliveredCopyOverlapsNoCallOfItsKey`, both seen failing before, and
  `#laterMessageWaitsForTheCallOfARedeliveredCopy`.
- **Elsewhere:** After waiting 30 s for a hung call in a successor, the command sent a copy instead of failing, because both refusals have one error code
  (`SplitResetScenarioTest#redeliveryChangesNothingIfACallDoesNotReturn`, seen failing before).
- **Cost:** Once its group has a retry topic, an ordered consumer looks up one more queue for each task.
- **Second fix:** Two members that owned one of the queues each still overlapped, as did `orderedByQueue()`. The copy is now
  [appended to its key's queue](../key-leases.md#copies-for-one-consumer-group). `#redeliveredCopyOverlapsNoCallOfAnotherMember` was an expected failure.
- **Third fix:** [Stock consumers get the addressed copy too](../stock-redelivery.md). Before, they got it from the retry topic, and a Remoting consumer that
  replaced native members skipped a pending one (`RedeliveryTest`, and `DeliveryAttemptTest#redeliveredDeadLetterPrecedesItsKeysNextMessageInItsQueue`).
- **Fourth fix:** A stopped native group with a retry topic got its copy there. A subscription now records whether its last member was of this release, and then gets the addressed copy.
  Other native groups get the original where possible. `DropPolicyScenarioTest#redeliveryToAStoppedGroupWithARetryTopicOverlapsNoCallOfAnotherMember` was an expected failure.
- **Failed attempt:** Giving every stopped native group the original, or an error, needs no state and passed that test. It refused what 0.3.0 does for a stopped unordered group, in all three cases of
  `SubscriptionScenarioTest#stoppedUnorderedGroupGetsItsDeadLetter`, and a broker does not know whether a group is ordered.
- **Fifth fix:** The retry topic still took the copy of an expired or filtered original for clients of 0.3, that of a stopped group in a `drop` topic, and one whose properties left no room for the origin.
  A letter with a key is now refused in these cases and stays listed, unless the operator passes `--unordered`. No safe delivery exists for them:
  a client of 0.3 restores a copy's id and tag only in the retry topic, whose queues have other owners than the keys' queues. In a `drop` topic, a stopped group's copy is backlog, which is either dropped
  with its letter already resolved, or makes the topic keep everything behind it for an unbounded time. The cost is a changed default for unordered groups, which the changelog lists.
  `DropPolicyScenarioTest#redeliveryToAStoppedGroupInADropTopicOverlapsNoCallOfAnotherMember` was an expected failure. It now requires the refusal, and redelivers once the members run.
  `#expiredOriginalIsRedeliveredToAnOutdatedMemberOnlyIfUnordered` failed before.
- **Failed attempt:** A member handled only the copies whose key's queue it owned, and [passed the retry queue on](../../experiments/key-exclusion/README.md)
  for the others. That test and 30 simulator seeds with growth passed. But a queue cannot move during a call, so one call of 20 s delayed the copies of
  two of three other keys until its end. A hung call must block only its own key.
