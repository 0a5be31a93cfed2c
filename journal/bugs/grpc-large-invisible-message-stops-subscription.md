# One invisible message of 1 MiB stopped its subscription

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** 0 of 20 timers of other keys arrived while it was held.
- **Cause:** An invisible message stayed in its member's prefetch budget.
- **Fix:** Delivery frees the record and its budget. A retry or a dead letter reads it again.
- **Test:** `DeliveryAttemptTest#largeInvisibleMessageDelaysNoOtherAndIsRetriedWhole`.
- **Elsewhere:** The properties are freed too, since they can have 32 KiB.
- **Cost:** One fetch for each failed attempt.
