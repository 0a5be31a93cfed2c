# A refused `topic alter` still split the topic

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** `--queues 16 --retention 0s` failed, and left 16 queues.
- **Cause:** The split preceded the validation of the settings.
- **Fix:** The settings are validated first.
- **Test:** `CommandSafetyTest.alterWithAnInvalidSettingDoesNotSplit`.
- **Elsewhere:** `topic create` is one request.
- **Attempts and cost:** An outage between the two requests can still leave only the split.
