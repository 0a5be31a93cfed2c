# A member that closed during a handover lost its last commit

- **Found by:** The [check of splits and moves](../growth-check.md).
- **Symptom:** `close()` succeeded, but the messages since the previous commit were delivered again, and the queues were idle for 4.2 s.
- **Cause:** The move had turned the assignments into key leases of the target. The commit and the leave reached only the source.
- **Fix:** After its last leave, a consumer loads each leader's metadata, and sends `END_KEY_LEASES` for its assignments that have moved.
- **Test:** `MoveCloseScenarioTest`.
- **Cost:** One request to each broker group at a close.
- **Remaining:** If the target does not answer within 2 s, the close still succeeds, and those messages are repeated.
