# `cluster start --node` failed for a replacement at a new address

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** The command exited with "its cluster was bootstrapped with" another address, although the node ran and could be used by `replace-node`.
- **Cause:** When the last stopped node starts empty, the command completes the bootstrap. A node at a new address refuses the old plan.
- **Fix:** The command leaves the nodes alone if the running cluster lists one of them at another address.
- **Test:** `ReplacementStartTest`.
- **Elsewhere:** Without `--node`, the command promises a complete cluster, and so still fails with that message.
