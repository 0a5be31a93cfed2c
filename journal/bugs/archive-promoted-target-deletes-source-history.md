# A target that had lost a move made the intact source delete the shard's history

- **Found by:** an independent model that tested the object store.
- **Symptom:** `promote-survivor` selected a follower that had missed a move. 200 of 400 messages that only the intact source had stored were deleted, and health was healthy.
- **Cause:** The promoted group opened the moved queues empty. The source released each given-up queue that the owner did not list as needed.
- **Test:** `RewoundMoveTest`.
