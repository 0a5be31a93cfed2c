# An open transaction with a message in a deleted topic blocks its shard's move

- **Found by:** An independent model that tested the core.
- **Symptom:** A transaction had two messages of one key in two topics, one of which was deleted. Its shard did not move until the decision, and the wait claimed messages "inside and outside the shard".
- **Cause:** A message without a queue counted as outside the shard.
- **Fix:** From format version 5, a move omits such a message, which can never be delivered. The transaction's first message moves with it, under a queue id that no queue has.
  If the deletion follows the copy of the later messages, the target refuses one freeze, and copies the held records again, because they must be stored in order.
- **Rejected:** Moving only the transaction's id. A check shows the key and content of the first message, so a checker would be asked about another one.
- **Test:** `DeletedTopicMoveTest`.
