# One failed read of the last entry ended a start

- **Found by:** An independent model that injected read errors. It was seen once, and then reproduced in the Raft simulation.
- **Symptom:** A node exited with a `CorruptionException` from `LogReader.readEntryEndingAt`, although its peers could repair the entry. Nothing was lost.
- **Cause:** A start reads its last entry twice: to verify it, and for the membership. It repeated the recovery only if the first read had been omitted, not if only the second failed.
- **Test:** `StartReadErrorTest`, which fails each read of a segment during a start in turn.
- **Fix:** The recovery is repeated up to three times in that case too. The test was an expected failure before.
- **Cost:** None.
