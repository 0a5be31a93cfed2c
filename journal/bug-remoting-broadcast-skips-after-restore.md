# A running broadcast consumer skipped messages after a restore (partly fixed)

- **Found by:** The design of [rollback detection](rollback-witnesses.md), which listed it as undetectable.
- **Symptom:** If the restored queue had reached the consumer's offset again, the new messages below that offset never arrived.
- **Cause:** A pull carries only an offset, and a broadcast group stores none that the node could compare.
- **Fix:** At a connection's first pull, the node asks a push consumer when it last finished a message of the queue. If that precedes the restore,
  the consumer moves to the first message since. A clustering lite-pull consumer whose subscription the restore has lost starts at 0.
- **Test:** `RestoreTest#survivingConsumersSkipNothing`, with its consumer `lateBroadcast`.
- **Open:** A broadcast consumer that restarts, uses lite-pull, or finishes a buffered message after the restore; and an application that stores its own
  offsets. Their requests and reports equal those of a consumer which has read the new messages. [remoting-recreated-topic-skipped](bug-remoting-recreated-topic-skipped.md)
  has the same remainder, and its test.
- **Cost:** One request for each connection and topic.
