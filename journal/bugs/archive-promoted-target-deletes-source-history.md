# A target that had lost a move made the intact source delete the shard's history

- **Found by:** an independent model that tested the object store.
- **Symptom:** `promote-survivor` selected a follower that had missed a move. 200 of 400 messages that only the intact source had stored were deleted, and health was healthy.
- **Cause:** The promoted group opened the moved queues empty. The source released each given-up queue that the owner did not list as needed.
- **Fix:** Until its metadata is confirmed, the leader withholds an update that brings it queues, asks their sources what they store, and logs both in one command. The queues open with that history as their remote prefix, or relay it if they have moved on. `promote-survivor` names the lost moves before it asks.
- **Test:** `RewoundMoveTest`.
- **Options that lost:** Never releasing an omitted queue leaks all copied history. Attaching after the update has to renumber the timers that have fired meanwhile, and needs replicated state for the queues that still wait.
- **Cost:** It needs format version 5. Such a group serves nothing until the sources have a leader. Subscriptions receive the attached history again.
- **Not covered:** A gather of sealed queues; a shard that has moved twice more since.
