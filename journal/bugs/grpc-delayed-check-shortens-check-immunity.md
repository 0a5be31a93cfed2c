# A delayed check shortened a retried gRPC transaction's immunity

- **Found by:** A model that read [the first fix](grpc-retry-shortens-check-immunity.md). It was reproduced against the relay alone, not with a stock client.
- **Symptom:** A producer was asked about a transaction 2.5 s after its retry, instead of 6 s. A checker that relies on the immunity then rolls back a running local transaction.
- **Cause:** A check states the transaction's age when it left the leader. If a retry joined afterward, and the check reached its node after the 3.5 s in which retries join, the node trusted that age.
- **Fix:** Only the first three checks of a leader can precede a retry. The gRPC adapter relays one of those only if the immunity has also passed for a retry at the latest possible time.
- **Rejected:** Reading the age again. Only a page of `LIST_TRANSACTIONS` has it, which reads up to 256 records. Withholding early checks in the leader needs an index of the stored calls by position.
- **Test:** `CheckRelayTest#delayedCheckDoesNotShortenTheImmunityOfARetry`, of which four cases failed before.
- **Elsewhere:** Remoting attempts share no transaction from format version 4. Below it, they keep the first fix alone.
- **Cost:** By the leader's schedule, a gRPC producer gets its first check after 10 s instead of 6, or after 7 s if the sending node's session has ended.
