# A recall cancelled the acknowledged timer of an overlapping call

- **Found by:** An independent model that tested producers. [The recall of a retry's timers](history-recalled-timer-delivered.md) caused it; no release has it.
- **Symptom:** One `Message` object was sent twice, and the first call's node was paused for 0.65 s. Recalling the second timer cancelled both, in 8 of 8 pairs.
- **Cause:** Majorities denied an acknowledgement, so the second call counted as a retry. Nothing kept the first from being acknowledged afterward.
- **Fix:** After such a denial, the node fences earlier attempts at those majorities. The report of a fenced attempt fails its send with code 1.
- **Rejected:** Fencing with the query itself would fail overlapping calls that one node knows as pending. Comparing store times depends on the nodes' clocks.
- **Tests:** `RepeatedSendTest#timerThatALaterHandleRecallsIsNotAcknowledged` in `rocketmq-tests`, and `AcknowledgedTimersTest`.
- **Elsewhere:** Half messages that share a transaction use the same query, and are fenced too.
- **Cost:** One more round trip for a retry. The overtaken call fails, and a synchronous client repeats it.
- **Second case, fixed:** A node acknowledged if its report had no majority after 0.2 s. It now repeats the report for 2.5 s, and then answers with code 7400, so a stored send can fail
  with an unknown outcome. Both tests of `RecentTimersTest` failed before. By reading, a fenced timer's failed cancellation could also be reported as a refusal of its send, and no longer is.
- **Third case, fixed:** A node forgets its fences at a restart, or after 32,768 others, so its answer could complete a majority for a fenced call. Each answer now states for how long the node has lost
  no fence, and counts only for sends that were born in that time. Refusing all reports after a restart would have failed later sends too.
  `RecentTimersTest#nodeThatRestartedDuringASendDoesNotCountForItsMajority` failed before. It replaces `AcknowledgedTimersTest#fenceOutlastsARestart`, which expected that refusal.
  The cost is 8 bytes in each answer, and code 7400 for a send whose majority needs a node that has started after its born time.
