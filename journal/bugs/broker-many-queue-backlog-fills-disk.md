# A stalled topic of 30,000 queues stopped all topics

- **Found by** an independent model that tested storage.
- **Symptom:** At 256MiB, all topics got `DISK_FULL` after 450,000 messages of 100 bytes. The indexes had 137 MiB.
- **Cause:** The automatic quota assumed at most 64 bytes of index for each message. With many queues, each write has few entries and pads a block of 4 KiB.
- **Fix:** The quota counts the backlog's part of the real index files, and whole blocks for the unwritten entries of a backlog that is older than 5 s.
- **Test:** `SendRefusalTest#backlogInManyQueuesLeavesOtherTopicsWritable`, seen failing before.
- **Elsewhere:** Schedule queues are padded too, and [now count in full](broker-cancelled-timers-fill-disk.md).
- **Cost:** Each queue with such a backlog counts at least 4 KiB, so 30,000 of them reach the quota of a 256MiB budget with few messages.
