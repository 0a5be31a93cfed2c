# A recall cancelled the acknowledged timer of an earlier send

- **Found by:** the model that wrote [the recall of a retry's timers](history-recalled-timer-delivered.md), which caused it, and an independent
  model that tested that change. It was never released.
- **Symptom:** a Remoting producer sent one `Message` object twice within 30 s, and the first connection closed in between. Recalling the second timer
  cancelled both.
- **Cause:** only a responsive connection at a running node counted as evidence of an acknowledgement.
- **Fix:** a node reports a timer's key to a majority of the storing broker group before it acknowledges. A send counts as a retry only if a majority
  of every group denies such a report. A node that has restarted or evicted reports since the call began cannot deny it.
- **Client limit:** `MessageClientIDSetter.setUniqID` keeps an existing key, and `DefaultMQProducerImpl.sendKernelImpl` builds a retry and a new send
  alike, with a new born time and neither an attempt number nor the timeout. A retry after an acknowledgement that was lost in transit thus equals a
  second send, and the first timer is kept. For the same reason, a bound on the born times was rejected: a second send can follow at once.
- **Tests:** `RepeatedSendTest#recallKeepsAnAcknowledgedTimerWhoseConnectionHasClosed` and `AcknowledgedTimersTest`.
- **Elsewhere, by reading:** a gRPC call has its own message id, and an acknowledged half message is marked by its client.
- **Cost:** each Remoting timer's acknowledgement waits for one more round trip; concurrent ones share it. A possible retry waits up to
  1 s if a group's majority does not answer. The effect on throughput was not measured.
- **Second case, fixed:** after 0.2 s the node [acknowledged without the majority](remoting-recall-cancels-overlapping-timer.md).
