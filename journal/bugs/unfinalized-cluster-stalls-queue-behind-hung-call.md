# Below format version 4, a revocation stops a whole queue behind a hanging call

- **Found by:** An independent model that tested the upgrade from 0.3.0.
- **Symptom:** A member joined while another's handler call hung. No member served the revoked queue until the call returned.
- **Cause:** [Key leases](../key-leases.md) replaced the client's earlier release of a queue, but need format version 4. Without them, it stopped the queue and waited for all its calls.
- **Test:** `HungHandlerTest#revokedQueueServesOtherKeysWithoutKeyLeases`.
