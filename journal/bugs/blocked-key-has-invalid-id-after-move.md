# A blocked key of a moved queue had a wrong message id

- **Found by:** an independent model that tested splits and moves.
- **Symptom:** `consumer-group describe` showed the id of a copy, or, for history that the source still holds, an id that `dead-letter add` refused.
- **Cause:** `GroupDescriber` combined the owner's group with the delivered record id, which is the origin's for a remote record.
- **Test:** `MovedIdentityScenarioTest`.
