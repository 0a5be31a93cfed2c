# One batch overdrew a send quota, and later sends failed

- **Found by:** an independent model that tested security.
- **Symptom:** A quota of 20 messages/s accepted 4,000 at once, and then refused the credential's sends for 200 s.
- **Cause:** `Account.chargeSend` admitted a batch of any size while one token was left.
- **Fix:** The node refuses a native batch above one burst once, and names the limit. The client then splits its batches. What cannot be split still passes,
  but its excess is a debt that only unused tokens repay, and that blocks only further such charges.
- **Elsewhere:** The byte quota, and Remoting and gRPC batches, use the same `Quota`.
- **Rejected:** Refusing such a batch for good would stop released clients and large transactions. Forgiving the excess would let large batches escape the quota.
- **Test:** `AccountTest#largeBatchDoesNotBlockLaterSends` and `#largeBatchesAndSmallSendsShareTheRate`, `AuthorizationTest#batchAboveABurstIsRefusedOnceWithItsLimit`, and `ProducerFailureTest#batchesAboveAQuotaAreSplitInOrder`.
  Each fails without its part of the fix.
- **Cost:** A released client needs one more round trip for each such batch. While small sends use the whole quota, a second large one is refused.
