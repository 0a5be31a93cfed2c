# A native reset failed halfway if an empty sealed queue was removed during it

- **Found by:** A model that read the changed tests. `OffsetSequenceTest#replayOfAPredecessorWaitsForItsSuccessorInAnotherBrokerGroup` failed once in its setup.
- **Symptom:** Just after a topic grew, a reset failed with "queue id 2 does not belong to the subscription; only some queues may have been reset".
- **Cause:** A split that is followed by a move leaves empty queues, which the controller removes. The client looked for those only before its first change.
- **Fix:** After that refusal, it loads the latest metadata, and applies the plan to the remaining queues unless the cluster was restored meanwhile.
- **Test:** `ResetFaultScenarioTest#resetContinuesAfterTheRemovalOfAnEmptySealedQueue` failed with that message without the fix.
- **Elsewhere:** [`mqadmin`'s reset](remoting-reset-names-removed-queue.md) had the same race. A redelivery names only queues that hold a message.
