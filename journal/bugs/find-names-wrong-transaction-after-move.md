# A search named the copy of a moved transaction

- **Found by:** an independent model that tested splits and moves.
- **Reported as:** `growth-find-names-wrong-transaction-after-move`.
- **Symptom:** `message find` showed a transaction id that the producer never received, so the documented procedure rolled back a committed order.
- **Cause:** `SourceReader` combined the owner's group with the position of the imported copy.
- **Fix:** The original ids of imported transactions follow the page, where older clients ignore them. It needs both a new broker and a new client.
- **Test:** `MovedIdentityScenarioTest`.
