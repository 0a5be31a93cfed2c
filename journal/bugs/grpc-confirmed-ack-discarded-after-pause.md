# A node confirmed acknowledgements and discarded them

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** After a pause of 5 s, ten acknowledgements succeeded, and all ten messages returned.
- **Cause:** A handle stayed valid after its grant was lost.
- **Fix:** Such a handle gets code 40013. Without a lease, the confirmation waits until the leader has renewed or ended the membership.
- **Test:** `DeliveryAttemptTest#acknowledgementUnderAReplacedGrantIsRefused`.
- **Elsewhere:** A reset replaces grants too. An expired receipt of a lost grant no longer stores a retry copy.
- **Cost:** An acknowledgement can time out while its broker group has no leader.
