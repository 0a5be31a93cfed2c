# A cancelled timer was reported as fired by its former owner

- **Found by:** an independent model that tested splits and moves.
- **Symptom:** A moved timer was cancelled. Once its owner was removed or had forgotten that, a repetition after the due time returned `already_fired`.
- **Cause:** The source keeps the events of moved timers. Firing drops them, and their history cannot tell that from a delivery.
- **Test:** `MovedTimerOutcomeTest`.
