# A recalled timer is delivered if its object was reused or forwarded (open)

- **Found by:** An independent model that tested producers. After a leader's kill, 9 to 22 of about 220 recalled Remoting timers arrived.
- **Cause:** [A retry is recognized](bug-history-recalled-timer-delivered.md) only if its `UNIQ_KEY` is at most 30 s old, and has never been acknowledged.
- **Status:** Open without an attempt. Reporting the content instead of the key would cover a reused object's first 30 s. With an older key, nothing shows when the call began:
  a relay that forwards one message twice, minutes apart, would lose the first timer to the second's recall. Every such send would also query all nodes.
- **Test:** `RepeatedSendTest#recallCancelsAnEarlierAttemptOfAnObjectWithAnOldKey` in `rocketmq-tests` is expected to fail.
