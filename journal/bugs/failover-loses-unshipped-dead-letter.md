# A failover can lose a message whose dead letter the standby lacks (partly fixed)

- **Found by:** a model that read the standby's interactions.
- **Symptom:** A consumer copies a failed message to its dead-letter or retry topic in another group, and acknowledges the original. If only the acknowledgement reaches the standby, the consumer group has neither after a failover,
  although the message is older than the standby's lag.
- **Cause:** The groups' standbys lag independently, and no acknowledgement waited for one.
- **Fix:** The native consumer and both connectors poll the copy's leader until its standby has the copy (`StandbyConfirmer`), and only then acknowledge. The leader keeps no state for that, no producer session waits,
  and a cluster without a standby gets no further request.
- **Tests:** `DeadLetterFailoverScenarioTest#failoverDuringAShortLagOfTheCopysStandbyKeepsTheMessage` and `SendBackStandbyScenarioTest`. The calls in the gRPC connector, and for a Remoting client's own copy, have no test.
- **Cost:** With a standby, each copy delays its key by a round trip between the regions and up to 20 ms, and by up to 2 s when an outage of the standby begins.
- **Open:** The wait ends after 2 s, and is skipped while the standby is further behind. Native consumers of 0.4.0 do not wait, nor does `dead-letter add`. `#messageWhoseDeadLetterIsUnshippedSurvivesAFailover` is expected to fail.
- **Recovery:** `standby rejoin` delivers unshipped dead letters. If the old region is lost for good, the original is still in its topic, so reset the consumer group to before the failure.

No wait can close the rest. Consumers must continue while the copy's standby is absent, so the acknowledgement is logged, and its own group ships it. These options remain:

| Option | Obstacle |
|---|---|
| A longer timeout | A Remoting client gives up on its copy after 3 s, and sends another |
| The original's group ships nothing from that acknowledgement on | One group's outage then costs the other groups' sends at a failover, which is the larger loss |
| The copy is stored in the original's group | Its key selects its queue, and searches and the order of a key's dead letters rely on that |
| A failover rewinds all subscriptions to the time of the standby that is furthest behind | It needs each subscription's progress at that time, across splits, moves and resets, which only the log has. This covers old clients and outages, so it is the best candidate |
