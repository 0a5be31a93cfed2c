# A lost write of `vote.0` made a replica forget its vote

- **Found by:** an independent model that read the code of storage.
- **Symptom:** if the disk dropped a synced write of the first copy, a restart recovered the previous term or vote, and overwrote the second copy with it. The replica could then vote twice in a term.
- **Cause:** `MirroredFile.recover` took an intact first copy to be the newer one, because it is written first.
- **Fix:** `VoteStore` orders the copies by term, and then by whether they have a vote. The format is unchanged.
- **Test:** `VoteStoreTest.lostWriteOfOneCopyForgetsNoVote`.
- **Remains, by reading:** the log's manifest, the directory's identity and the replication state within one vote have no such order, so their first copy still counts.
