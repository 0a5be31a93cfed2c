# Large messages exhausted a node's heap

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** With 250 subscriptions, ten messages of 4 MiB ended nodes with `OutOfMemoryError`.
- **Cause:** A broker may exceed a prefetch budget by one record, and nothing limited the sum over all members.
- **Fix:** An embedded member omits a body that exceeds its budget. `BodyLoader` reads it when a poll waits, within one budget of the node.
- **Test:** `EmbeddedConsumerTest#bodyBeyondTheBudgetIsLoadedOnlyOnDemand`.
  It fails without the fix.
- **Elsewhere:** Refetches could exceed their budget likewise. Each connection could take one large response beyond the response budget. Both are bounded now.
- **Cost:** Such a body is read twice, and the adapter has a sixth buffer.
