# After a split, one hanging call of a consumer of 0.3.0 stops all keys of the queue

- **Found by:** An independent model that tested the upgrade from 0.3.0.
- **Symptom:** No child of the split had an owner until the call returned.
- **Cause:** A split replaces an assignment by a lease of all keys. A client of 0.3.0 never narrows it, and releases it only after its last call.
- **Test:** `OutdatedMemberScenarioTest`.
