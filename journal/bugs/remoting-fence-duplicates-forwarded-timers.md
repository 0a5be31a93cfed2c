# Two services that forwarded one message as a timer fenced each other

- **Found by:** An independent model that tested [the fence](remoting-recall-cancels-overlapping-timer.md), which caused it. No release has it.
- **Symptom:** Without a fault, 58 of 1,200 recalled timers arrived.
- **Cause:** Reports and fences named only the `UNIQ_KEY`, which forwarded messages share. The fenced timer stayed stored, and its client repeated it.
- **Fix:** They name the topic and the content too, as a recall's copies do. A fenced timer is cancelled before its send fails, and a fence ends after 10 minutes.
- **Tests:** `RepeatedSendTest#timersWithOneKeyAndDifferentContentAreBothAcknowledged`, `#timerThatALaterHandleRecallsIsNotAcknowledged` and `AcknowledgedTimersTest`.
- **Cost:** At each node, [one timer](remoting-recall-stops-after-eight-candidates.md) of a reused object counts as a possible retry, so its recall needs all groups of the topic.
