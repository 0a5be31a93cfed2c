# Below format version 4, a revocation stops a whole queue behind a hanging call

- **Found by:** An independent model that tested the upgrade from 0.3.0.
- **Reported as:** `growth-unfinalized-cluster-stalls-queue-behind-hung-call`.
- **Symptom:** A member joined while another's handler call hung. No member served the revoked queue until the call returned.
- **Cause:** [Key leases](../key-leases.md) replaced the client's earlier release of a queue, but need format version 4. Without them, it stopped the queue and waited for all its calls.
- **Fix:** Without key leases, and in a topic with sealed queues, the client again pauses a revoked queue, and resumes it while a call has outlasted a timeout.
- **Cost:** That timeout doubles so that the release ends, so [slow calls can idle the queue](client-slow-call-idles-moving-queue.md) until the upgrade is complete, as in 0.3.0.
- **Wrong guess:** The first test disabled key leases after the consumer had learned of them, and so failed with the fix too.
- **Test:** `HungHandlerTest#revokedQueueServesOtherKeysWithoutKeyLeases`.
