# A stalled topic of 30,000 queues stopped all topics

- **Found by** an independent model that tested storage.
- **Symptom:** At 256MiB, all topics got `DISK_FULL` after 450,000 messages of 100 bytes. The indexes had 137 MiB.
