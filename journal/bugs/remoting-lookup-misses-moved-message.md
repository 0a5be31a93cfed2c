# A Remoting lookup by offset id missed a moved message

- **Found by:** Reading, and then `MovedMessageTest`, which moves queues to an added group and back.
- **Symptom:** `viewMessage` reported no message just after a second move. A consumer also saw another offset id than the producer, which ended with the next move.
- **Cause:** The node asked only the first group and the present owners, by cached metadata, while the history was still in the group in between. A delivery had the position of its imported copy, and only a first group's ids are indexed.
- **Fix:** The node also asks the shard's former owners, and repeats a lookup if the layout has changed. A delivery has its first position while that group exists, and a send-back tries those groups.
- **Test:** `MovedMessageTest`, which failed without each part.
- **Limit:** An offset id names a node, so it ends with the removal of its group.
