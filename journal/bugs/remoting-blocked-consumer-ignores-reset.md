# A blocked push consumer never learned of a reset

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** It kept failing on a message that the operator had skipped.
- **Cause:** Only a pull's response announced a reset, and a client with a full buffer sends no pull.
- **Fix:** A push consumer that still commits 12 s later is sent request 220.
- **Test:** `OffsetSequenceTest#pushConsumerThatDoesNotPullIsSentTheReset`.
- **Elsewhere:** A broadcast consumer that pulls from a follower is sent it after 2 s.
- **Cost:** The client can pause all its queues for 10 s.
