# An orderly consumer's dead letter returned as a new retry

- **Found by:** `PushConsumerScenarioTest#orderlyConsumerDeadLettersAfterItsLastAttempt`, which failed in 1 of 120 runs on a saturated machine.
- **Symptom:** The failing message had three more attempts after its successor, and was dead-lettered late or twice.
- **Cause:** The creation of the dead-letter topic outlasted the copy's deadline, so the client repeated its send. `DefaultMQProducerImpl.sendKernelImpl`
  removes the count and its limit from the message at the first attempt, and the node stored the second as a retry with the count 0.
- **Fix:** The inner producer's send with the count 0 is a repetition. Its delay level gives the count. An orderly consumer's copy, which lacks
  `CONSUME_START_TIME`, is dead-lettered. Any other is retried, and its next failure is compared with the limit.
- **Test:** `FailureCopyTest#repeatedCopyOfAnOrderlyConsumerIsDeadLettered`, `#repeatedCopyOfAConcurrentConsumerKeepsItsCount`.
- **Elsewhere:** The same slow creation failed `FieldParityTest#retryAndDeadLetter` in 9 of 60 such runs: the consumer's own copy had three properties
  that the copy of a send-back lacks. They are now removed.
- **Cost:** A concurrent consumer's message can get one attempt above its limit. A pull consumer's repeated copy is dead-lettered at once if it precedes the
  connection's first heartbeat.
- **Afterward:** Under the same load, `retryAndDeadLetter` passed 60 of 60 runs, and the orderly test 118 of 120. Both failures had two dead letters. In the
  client's log, a repetition with under 0.5 s left timed out, and the consumer then sent another copy. By inference, the node had stored both, as in
  [retried-stock-send-stored-twice](retried-stock-send-stored-twice.md). That remains open.
