# One batch overdraws a send quota, and later sends fail

Open, without an attempt.

- **Found by:** an independent model that tested security.
- **Symptom:** A quota of 20 messages/s accepts 4,000 at once, and then refuses the credential's sends for 200 s.
- **Cause:** `Account.chargeSend` admits a batch of any size while one token is left.
- **Test:** `AccountTest.largeBatchDoesNotBlockLaterSends`, which is expected to fail.
- **Design:** The refusal must name the permitted count, and the client must rebuild its batches. A bound on the overdraft alone would let
  large batches escape the quota. Released clients cannot split a batch.
