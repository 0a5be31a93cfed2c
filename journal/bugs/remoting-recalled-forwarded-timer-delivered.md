# A recalled timer was delivered if its object was reused or forwarded

- **Found by:** An independent model that tested producers. After a leader's kill, 9 to 22 of about 220 recalled Remoting timers arrived.
- **Cause:** [A retry was recognized](history-recalled-timer-delivered.md) only if its `UNIQ_KEY` was at most 30 s old. An older key does not show when the call began.
- **Fix:** Such a call, and one whose key the application has assigned, counts as up to 10 s old. Its query, its fence and its handle cover only equal timers that were born in
  that time. A relay that forwards one message twice, minutes apart, therefore keeps the first timer although no node has its report any more.
- **First version:** It took every such send for a possible retry, so each recall of a forwarding service would have read 15 s of its topic's timers. A node now announces
  such an attempt to all nodes while it forwards it, and only a second announcement makes a retry. `#firstAttemptWithAnOldOrForwardedKeyNeedsNoSearch` guards that.
- **Elsewhere:** The ages of a key repeat after 15 minutes, so a recall could cancel an equal timer of a call that much earlier. The same bound prevents that.
- **Tests:** `RepeatedSendTest#recallCancelsAnEarlierAttemptOfAnObjectWithAnOldKey` and `#recallKeepsTheTimerOfAMuchEarlierCallWithTheSameKey` in `rocketmq-tests`, and `AcknowledgedTimersTest`.
  One run of the reproducer delivered 0 of 168 forwarded timers, but 2 of 125 of reused objects. Their cause is unknown.
- **Cost:** Each such timer waits for a majority of every group, at most 1 s, and a node keeps 32,768 announcements. Throughput was not measured.
- **Second case, fixed:** Storing did not wait for the announcement, so a node that died in between left an unknown attempt. It now waits for a majority of any one group, which each retry asks,
  and `TimerSequencer` keeps a connection's timers in order meanwhile. That costs such a timer one more round trip. `RecentTimersTest#timerWithAnOldKeyWaitsForAMajorityToKnowIt` shows it,
  and replaces `#recallCancelsAnUnannouncedAttemptOfAnObjectWithAnOldKey`, which stored the unknown attempt by itself.
- **Open in 0.3.0:** An attempt is not recalled if it began over 10 s before the last one. `#recallCancelsAMuchEarlierAttemptOfAnObjectWithAnOldKey` is expected to fail. No longer bound was tried:
  a request states neither its timeout nor its call, so any bound misses some retries. By reading, the same holds if the key's age passes a multiple of 15 minutes between the attempts.
- **Fix, in 0.4.0:** [attempts are related in apply](../send-attempts.md). The age of a key no longer matters, and the announcements are gone. A copy is ignored only if both its due time and its
  born time are over 10 minutes earlier. `#recallCancelsAMuchEarlierAttemptOfAnObjectWithAnOldKey` has lost its mark.
