# `dead-letter add` made a queue depend on its predecessor again

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** A healthy group delivered nothing while the predecessor's group had no majority.
- **Cause:** Every change of progress cleared the completed handover, and without a new grant no owner set it again.
- **Fix:** From format version 3, acknowledgements and redeliveries keep it.
- **Test:** `OperatorCommandScenarioTest#deadLetterLeavesTheHandoverComplete`.
- **Elsewhere:** Resets and rewinds must clear it, and still do.
