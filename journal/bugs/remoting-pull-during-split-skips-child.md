# A pull that overlapped a split skipped the other child's messages

- **Found by:** An independent model that tested pull consumers during splits. No release has it.
- **Symptom:** `DefaultMQPullConsumer` received 18 messages of one child. Its commit also counted in the other, whose 14 messages were never delivered.
- **Cause:** A pull without a wait continues in the narrower queue, but `ServedOffsets` had recorded it with the hash range at its arrival.
- **Fix:** The response is recorded with the hash range from which it was read.
- **Test:** `SplitPullTest` failed without the fix. It depends on a pull overlapping one of 15 splits.
- **Elsewhere:** Push, lite and waiting pulls end without messages at a split, and are repeated.
