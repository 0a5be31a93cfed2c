# Send-backs and open connections escaped their quotas

- **Found by:** an independent model that tested security.
- **Symptom:** 500 send-backs succeeded in 7 s at a rate of 5, and 10 connections outlived a limit of 2.
- **Cause:** A send-back was not charged, and the limit was checked only at a login.
- **Fix:** A send-back counts as a send, and a lower limit closes the newest connections.
- **Test:** `AclTest#sendBacksCountTowardTheMessageRate`, `#loweredConnectionQuotaClosesTheNewestConnections`.
- **Elsewhere:** A copy that the consumer sends itself was already charged. The copies for gRPC consumers are not.
- **Cost:** A consumer above its quota retries in place.
