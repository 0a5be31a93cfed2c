# A blocked key of a moved queue had a wrong message id

- **Found by:** an independent model that tested splits and moves.
- **Reported as:** `growth-blocked-key-has-invalid-id-after-move`.
- **Symptom:** `consumer-group describe` showed the id of a copy, or, for history that the source still holds, an id that `dead-letter add` refused.
- **Cause:** `GroupDescriber` combined the owner's group with the delivered record id, which is the origin's for a remote record.
- **Fix:** `GroupDescriber` reads the record at the reported offset, which has the origin. That also works with older consumers and brokers.
- **Cost:** one request for each blocked key. If the record cannot be read, as without the privilege to search its topic, the report still has the owner's group.
- **Test:** `MovedIdentityScenarioTest`.
