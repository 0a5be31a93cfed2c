# A node could not start on a full copy-on-write volume once its reserve was used up

- **Found by:** An independent model that tried to break [the earlier fix](storage-start-fails-on-full-btrfs.md) on btrfs.
- **Symptom:** Another program refilled the volume before each restart. Two or three starts succeeded, and the next exited with "no disk space is left". Nothing is lost.
- **Cause:** Each start rewrites files and releases reserve space, which the other program then takes.
- **Fix:** Without a reserve, an intact log opens with its previous manifest. Its entries are readable, but count as durable only once the new write epoch is stored,
  which waits for space like any other write. A mirrored file with equal copies postpones its rewrite to its next change.
- **Test:** `RecoveryFaultTest#startNeedsNoSpaceOnceTheReserveIsUsedUp`, an expected failure before, and `FullVolumeStartTest`. Both use a simulated file system; the fix was not run on btrfs.
- **A start that must repair:** A write may have stopped between the two copies of a file. The newer copy may then exist only in the page cache, and only writing it again makes it durable,
  so no start can do without space. The process now logs a warning, waits until a probe file can be written, and repeats the start. `StartRetryTest` covers the wait, and
  `RecoveryFaultTest#startThatLacksSpaceToRepairTheManifestSucceedsWhenRepeatedWithSpace` the repetition. It replaces an expected failure that demanded a start without space. Neither was run on btrfs.
- **Cost:** None.
