# An open transaction with a message in a deleted topic blocks its shard's move

- **Found by:** An independent model that tested the core.
- **Symptom:** A transaction had two messages of one key in two topics, one of which was deleted. Its shard did not move until the decision, and the wait claimed messages "inside and outside the shard".
- **Cause:** A message without a queue counted as outside the shard.
- **Fix:** From format version 5, a move omits such a message, which can never be delivered, unless it is the transaction's first.
- **Open:** The first message's id is the transaction's id, and the target derives it from the first record that it imports. It has no queue for this one, so the move still waits for the decision, and now names that cause.
  A fix needs a transaction id in the moved state, and a mapping on the target that is separate from the first record's own id.
- **Test:** `DeletedTopicMoveTest`; `#transactionMovesWithoutItsFirstMessage` is expected to fail.
