# A lite-pull consumer's retry undid `dead-letter add`

- **Found by:** An independent model that tested the fix that lets [a seek override an earlier reset](remoting-earlier-reset-undoes-seek.md), which caused it. No release has it.
- **Symptom:** A consumer with a backlog retried a failed message by seeking to it. After `dead-letter add` it received that message forever, and a second command was refused.
- **Cause:** The first or second seek to an offset overrode the pending move, and cleared it. Nothing was left to end the loop at the third.
- **Fix:** A seek never overrides a move that follows a refused commit, which is how a node learns of `dead-letter add`. It still overrides a `resetOffsetByTime` through the same node, which an operator can repeat.
- **Test:** `PullConsumerSeekTest#seekDoesNotUndoADeadLetter` failed without the fix.
- **Elsewhere:** A native reset past a failing message is noticed in the same way, and also prevails.
- **Cost:** Until the log [stored each change's cause](../remoting-positions.md), a reset by the `pomelo` command or through another node again undid a later seek.
