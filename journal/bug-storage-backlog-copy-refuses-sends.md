# All topics got `DISK_FULL` while a backlog was copied

- **Found by** an independent model that tested node replacement.
- **Symptom:** A backlog at the start of the log frees nothing until all of it is copied. Other traffic filled the remaining space first.
