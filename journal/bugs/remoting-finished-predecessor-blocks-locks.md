# A finished predecessor's outage stopped its successors

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** Locks in a healthy broker group were refused after its leader changed.
- **Cause:** Only the previous leader's memory had the completed handover.
- **Fix:** That of [remoting-replay-after-split-reordered](remoting-replay-after-split-reordered.md).
- **Test:** `SelfAssignmentTest#completedHandoverSurvivesARestartButNotAReset`.
- **Elsewhere:** A rebalance no longer forgets the completion either.
- **Cost:** Format version 3.
