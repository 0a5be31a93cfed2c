# `standby add --directory` took the primary's spare

- **Found by:** An independent model that tested the operator's commands.
- **Symptom:** A spare of `shop` that was not registered yet joined the standby. Commands then refused both directories. After `remove-spare --server`, the command failed.
- **Cause:** It took each node of both directories that the primary's topology lacked.
- **Fix:** It takes only the directory that has no node of the primary. A directory with a node of the primary is no longer refused, so an affected cluster can be managed again.
- **Test:** `StandbyCommandTest#additionSkipsTheUnregisteredAndRemovedSparesOfThePrimary`.
- **Limit:** A spare that was removed with `--server` before a switchover is still in the standby's directory, without a `removed` file. The command then needs it running, or `--nodes`.
