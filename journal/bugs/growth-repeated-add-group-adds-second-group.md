# A repeated `add-group` added a second group

- **Found by:** An independent model that tested growth.
- **Symptom:** An interrupted and repeated command added two groups.
- **Cause:** A group counted as complete once the controller had registered it.
- **Fix:** A marker file in the cluster directory lasts until the command has finished, also with `--hosts`. While it exists, the command continues with the same groups.
- **Test:** `RepeatedAddGroupTest`.
- **Cost:** After a command that timed out, the next one only finishes it, and says so.
