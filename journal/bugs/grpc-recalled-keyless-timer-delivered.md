# A recalled gRPC timer without a key was delivered after its group's outage

- **Found by:** An independent model that tested producers. After one of two groups had no majority for 6 s, 23 recalled timers arrived.
- **Cause:** The call's third attempt avoided that group, which later committed the first. The handle named only the third.
- **Fix:** A Java client's message id has the second in which the call began. If an attempt is over 2 s later, its handle also describes the copies, as for
  [Remoting](history-recalled-timer-delivered.md).
- **Rejected:** Keeping timers with one group would fail their sends while another is healthy.
- **Test:** `RepeatedSendTest#recallCancelsTheEarlierAttemptOfATimerWithoutAKey` in `grpc-tests`.
- **Second case, fixed:** The id's rounding can hide a retry that follows within 3 s, and some clients repeat the born time. A handle now also describes the copies if its timer
  has avoided the group of its call id. `CrossGroupRetryTest#recallCancelsTheTimersOfBothGroups` failed before.
- **Cost:** Such a recall needs all groups of the topic. While the outage lasts, it cancels the timer that it names and then fails.
- **Open in 0.3.0:** Retries [of Node.js](retried-stock-send-stored-twice.md). By reading, so is a quick retry that
  reaches the recovered group after the acknowledgement of another group was lost.
- **Fix, in 0.4.0:** [attempts are related in apply](../send-attempts.md), and every recall without a key asks all groups of the topic, also those that only another group's metadata names.
  `CrossGroupRetryTest#recallCancelsTheTimerOfAnAttemptThatAvoidedTheGroup`, the quick retry, failed before. A Node.js retry follows the rules of Remoting:
  `RepeatedSendTest#recallOfANodeJsRetryNamesTheTimerOfItsFirstAttempt`. Those and the simulator replace `#recallCancelsTheEarlierAttemptOfATimerWithoutAKey`, which used two client ids for one call.
