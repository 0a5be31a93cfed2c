# A backup with a low rate never ended

- **Found by:** An independent model that tested recovery.
- **Symptom:** With `--rate 2MiB` and 4 MiB/s of sends, the copy fell further behind for as long as it ran.
- **Cause:** The limit on credit for idle time also discarded the credit for the log's growth.
- **Fix:** The growth is a separate balance in bytes. An attempt also fails if it has not gained on the log in 4,096 reads.
- **Test:** `CopyPacerTest`.
- **Elsewhere:** `CopyPacer` has no other user.
