# A recalled gRPC timer without a key was delivered after its group's outage

- **Found by:** An independent model that tested producers. After one of two groups had no majority for 6 s, 23 recalled timers arrived.
- **Cause:** The call's third attempt avoided that group, which later committed the first. The handle named only the third.
- **Fix:** A Java client's message id has the second in which the call began. If an attempt is over 2 s later, its handle also describes the copies, as for
  [Remoting](bug-history-recalled-timer-delivered.md).
- **Rejected:** Keeping timers with one group would fail their sends while another is healthy.
- **Test:** `RepeatedSendTest#recallCancelsTheEarlierAttemptOfATimerWithoutAKey` in `grpc-tests`.
- **Cost:** Such a recall needs all groups of the topic.
- **Remaining, by reading:** The id's rounding can hide a retry that follows within 3 s. Other languages' retries are not recognized across groups, and
  [those of Node.js](bug-grpc-distinct-sends-deduplicated.md) not at all.
