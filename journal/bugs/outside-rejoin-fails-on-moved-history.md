# With an object store, a rejoin or an adoption failed on moved history

- **Found by:** An independent model that tested combinations of features. Another found it in `adopt-group`.
- **Reported as:** `archive-adoption-fails-on-moved-history`.
- **Symptom:** Every attempt failed, after it had sent the messages of some groups.
- **Cause:** The history was in its source group, which was fenced or restored, and refused the read.
- **Fix:** A fenced or excluded group serves history. `OffsetRanges` checks each remote range before the first change. A rejoin refuses unless the source is abandoned. An adoption lists the range, which the restore has lost or the cluster has, and continues after 20 s.
- **Test:** Only the finder's scripts on real processes; the repository has none yet.
