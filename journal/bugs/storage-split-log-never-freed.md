# After a segment split, a backlog within its quota stopped all topics

- **Found by** an independent model that tested [the segment split](storage-lowered-disk-budget-refuses-sends.md).
- **Symptom:** A group with 96 MB of backlog and 103 MB of consumed messages was lowered from 10GiB to 256MiB. All sends then got `DISK_FULL`.
- **Cause:** The log's start moves only to a point of the manifest, and the split kept one point for each old segment of 64 MiB. Compaction copied records but freed nothing.
- **Fix:** Before the split, `EntryVerifier.rebuildPoints` finds a point for each new segment. It skips damaged entries and keeps the end of each term. One manifest write stores the points and the new size.
- **Test:** `SegmentSplitTest#deletesEachNewSegmentSeparately` and `#indexesEntriesAfterDamageAndKeepsTheirTerms`, both seen failing before.
- **Cost:** The start that splits reads the log once more.
- **Real nodes:** The original case passed once.
