# A replaced node with a full volume exited at each start

- **Found by:** an independent model that tested [the fix of repeated erasures](core-removed-node-causes-erasure-loop.md), which caused it. No release had it.
- **Symptom:** The node exited with `DiskFullException` for `release-version.tmp`, instead of erasing its replicas and becoming a spare.
- **Cause:** That file needs a data block, and was written before the empty marker.
- **Fix:** A full disk omits the file. A removed node's outdated plan can then cause one more release, which has space for it.
- **Test:** `FullDiskReleaseTest`.
