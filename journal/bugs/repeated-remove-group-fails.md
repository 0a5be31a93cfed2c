# A repeated `remove-group` exits with 1

- **Found by:** An independent model that tested growth.
- **Symptom:** With `--server`, the command failed with "group 1 has been removed", although its help says that repeating it is safe.
- **Cause:** It accepted the controller's proof of the removal only if it could also stop the group's nodes in `--directory`.
- **Fix:** The proof suffices. The command reminds the operator to stop the nodes.
- **Test:** `RemoveGroupCommandTest`.
