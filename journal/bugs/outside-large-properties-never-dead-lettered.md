# A message with the largest properties could not be dead-lettered

- **Found by:** an independent model that tested combinations of features.
- **Symptom:** Its key stayed blocked in native, gRPC and Remoting groups.
- **Cause:** A copy gains properties, but had the limit of a send.
- **Fix:** Retry and dead-letter topics allow 48 KiB. A lower limit for sends was rejected, because it would not help stored messages.
- **Test:** `FailureCopyTest#messageWithTheLargestPropertiesIsDeadLettered`.
- **Elsewhere:** A Remoting retry that its consumer could not receive whole is still refused, so the client retries it in place. `--republish` refuses a RocketMQ dead letter above 32 KiB.
- **Cost:** The client library and the adapters enforce 32 KiB for other topics, and the broker only 48 KiB. The larger copies [need format version 3](upgrade-large-copy-exceeds-released-limit.md).
- **Limit of a send:** unchanged since 0.2.0, by reading. The test once failed because `UNIQ_KEY` has 56 instead of 32 characters on a host with IPv6.
  It now checks that 32,768 bytes are accepted and 32,769 refused.
