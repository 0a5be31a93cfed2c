# A lookup by key omitted messages that had only an order key

- **Found by:** an independent model that tested the clients.
- **Symptom:** `queryMessage` returned one of two messages.
- **Cause:** The search required the key in `KEYS`.
- **Fix:** A match of the order key gets that key in the `KEYS` of the response.
- **Test:** `ProducerScenarioTest#lookupFindsAMessageByItsOrderKeyAlone`.
- **Elsewhere:** The index search and the scan share the code.
- **Cost:** None.
