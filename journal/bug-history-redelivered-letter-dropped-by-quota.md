# A redelivery in a `drop` topic removed the letter and delivered nothing

- **Found by:** an independent model that tested the core on several broker groups.
- **Symptom:** `dead-letter redeliver` succeeded while the consumers were stopped, but they never got the message.
- **Cause:** The original became unacknowledged, so the acknowledged messages behind it counted as backlog, and the quota dropped the oldest one.
- **Fix:** The broker refuses to redeliver an original in such a topic. The command then sends a copy to the retry topic, as it does for an expired original.
- **Test:** `DropPolicyScenarioTest#redeliveryKeepsItsLetterUntilAConsumerCanReadACopy`, seen failing before.
- **Elsewhere:** A reset also moves progress back, but removes no letter, and its replay is documented as subject to the `drop` policy.
- **Cost:** An ordered group's first redelivery in such a topic needs running consumers.
