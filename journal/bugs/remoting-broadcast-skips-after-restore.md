# A consumer with its own offsets skipped messages after a restore

- **Found by:** The design of [rollback detection](../rollback-witnesses.md), which listed it as undetectable.
- **Symptom:** If the restored queue had reached the consumer's offset again, the new messages below that offset never arrived.
- **Cause:** A pull carries only an offset, and the restored queue repeated those of the lost messages.
- **Fix:** The first command after a restore records each queue's end, and raises the [base of Remoting offsets](remoting-recreated-topic-skipped.md).
  The base derives from the record ids, so two restores of one backup get different ones. A pull with an earlier base continues at its own message, but
  at most at the recorded end.
- **Tests:** `RestoreTest#consumerWithItsOwnOffsetsSkipsAndRepeatsNothing`, which failed without the fix, and `#survivingConsumersSkipNothing`.
- **Earlier attempt:** The node asks a running push consumer when it last finished a message. That misses every other consumer, and remains for lower format versions.
- **Cost:** Each restore changes the Remoting offsets of all messages, to 15 or 16 digits. Eight bytes for each queue and each of the last four restores.
- **A replaced restore, fixed:** If a restore replaced the history of an earlier restore with a *newer* backup of the original one, a consumer of the replaced history missed the messages
  between the two backups. An offset that is over 10,000,000 beyond its epoch's end, or below all listed epochs, now continues at the queue's start (`GetOffsetsResponseTest`, two cases of which failed before).
  A second restore of the *same* backup therefore repeats the saved messages too. Both histories send the same pull, and a base below 2^53 has no room for its backup's identity.
- **An old backup, fixed:** One with a format version below 3 got no base. `UnrecordedRestore` raises it at version 4, within a day of the restore, and consumers with their own offsets then
  read the retained messages again (`RecreatedTopicTest#recentRestoreOfAnOldBackupGetsABaseAtTheUpgrade`). Until that upgrade, only the earlier attempt applies.
