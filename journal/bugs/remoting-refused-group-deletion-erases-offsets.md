# A refused `deleteSubGroup` deleted other offsets

- **Found by:** An independent model that tested the clients.
- **Symptom:** A stopped consumer lost its subscription, although the command failed.
- **Cause:** Only the node's Remoting members were checked before the separate deletions.
- **Fix:** All subscriptions in all broker groups are checked first.
- **Test:** `OffsetSequenceTest#refusedGroupDeletionKeepsAllOffsets`.
- **Elsewhere:** The native command already checks first. In both, a member that joins between the check and the deletions still leaves them partial.
- **Cost:** The command takes 0.3 s longer, and needs every broker group.
