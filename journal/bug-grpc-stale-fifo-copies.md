# A FIFO push consumer can handle stale copies (partly fixed)

- **Found by:** an independent model that checked recorded histories.
- **Symptom:** After a node's pause or partition, a consumer handled copies behind later messages of their key.
- **Cause:** The client caches up to 1,024 messages. `FifoConsumeService.consumeIteratively` checks no receipt handle, and no command revokes a message, so a server cannot exclude this.
- **Fix:** A slow client gets one message in each response, so its cached messages start in arrival order. The client no longer retries by itself. A node gives a client at most 64 messages of a topic that are less than 2 s old.
- **Test:** `DeliveryAttemptTest#fifoPushConsumerDiscardsTheCachedCopyOfADeadLetter`, an expected failure.
- **Elsewhere:** A fixed limit would let 64 slow keys block all others. One key still advances by one message for each round trip; sending several would multiply the stale copies.
- **Cost:** A listener with more than 64 concurrent calls for one node and topic is throttled.
