# A redelivery in a `drop` topic removed the letter and delivered nothing

- **Found by:** an independent model that tested the core on several broker groups.
- **Symptom:** `dead-letter redeliver` succeeded while the consumers were stopped, but they never got the message.
- **Cause:** The original became unacknowledged, so the acknowledged messages behind it counted as backlog, and the quota dropped the oldest one.
- **Fix:** The broker redelivers an original in such a topic only if the subscription has members. The topic then drops nothing for 30 s (`RecentRedeliveries`).
- **Failed attempt:** always sending a copy [overlapped calls of a key](core-redelivery-overlaps-key-in-drop-topic.md).
- **Test:** `DropPolicyScenarioTest#redeliveryKeepsItsLetterUntilAConsumerRuns`, seen failing before.
- **Elsewhere:** A reset also moves progress back, but removes no letter, and its replay is documented as subject to the `drop` policy.
- **Cost:** An ordered group's redelivery in such a topic needs running consumers. If they do not handle the message within 30 s, it is ordinary backlog.
