# A backup accepted a misplaced index block

- **Found by:** An independent model that tested backups.
- **Symptom:** All restored replicas had the damaged file, and delivered 30,120 of 60,000 messages.
- **Cause:** The backup verified only the checksum of each block.
- **Fix:** It also verifies the queue id and the continuity of the offsets, starting from the file's name. That covers indexes, schedule queues and journals.
- **Test:** `QueueFileVerifierTest`.
- **Limit:** The end offset is not compared with the checkpoint's catalog.
