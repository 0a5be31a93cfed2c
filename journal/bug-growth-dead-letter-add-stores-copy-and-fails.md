# A refused `dead-letter add` stored a copy

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** At the limit of ranges, three failed attempts left three dead letters.
- **Cause:** The check before the copy named no offset.
- **Fix:** `CHANGE_PROGRESS` ends with offsets that are only checked. A dry-run flag would have made a leader of version 0.2 acknowledge them.
- **Test:** `OperatorCommandScenarioTest#refusedDeadLetterStoresNoCopy`.
- **Elsewhere:** `redeliver` and `--republish` use the same check.
- **Remaining:** The key stays blocked at the limit. A commit that reaches the limit between the check and the acknowledgement still leaves one copy.
