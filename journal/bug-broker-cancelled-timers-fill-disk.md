# Cancelled timers filled the disk

- **Found by** an independent model that tested storage.
- **Symptom:** At 256MiB, all topics got `DISK_FULL` after 2.9 million cancelled 30-minute timers, although none was pending.
