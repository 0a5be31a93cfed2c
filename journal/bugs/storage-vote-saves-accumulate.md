# Saves of the vote accumulated behind a stalled disk

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** Each save left a task on the heap until the disk answered or had space. A node saves about once a second under load: 1,000 saves left 1,000 tasks.
- **Cause:** Waiting saves shared one write, but each kept its task and its callback.
- **Fix:** A save replaces the one that waits. The replica compares the count of its votes with the count that the last write included.
- **Test:** `VoteStoreTest#stalledDiskAccumulatesNoSaves`, seen failing before.
- **Elsewhere:** The log's entries and its manifest already have at most one waiting task each.
- **Cost:** None.
