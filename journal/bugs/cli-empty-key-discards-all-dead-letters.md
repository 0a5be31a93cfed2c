# An empty `--key` selected every dead letter

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** `dead-letter discard --all --key ""` discarded the letters of all keys.
- **Cause:** The empty string also meant an absent option.
- **Fix:** An empty `--key` or `--topic` is a usage error.
- **Test:** `CommandSafetyTest.emptySelectionIsRefused`.
- **Elsewhere:** All searches share `QueryOptions`.
