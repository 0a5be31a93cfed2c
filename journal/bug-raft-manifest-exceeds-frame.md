# A manifest above one frame blocked every snapshot

- **Found by:** A model that read the snapshot code.
- **Symptom:** With a file list above 16 MiB, which is about 600,000 index files, a replica was never rebuilt. This was shown with long file names in the Raft simulation only.
- **Cause:** The manifest was one peer message, and the receiver refuses larger frames.
- **Fix:** Such a manifest is sent as `MANIFEST_PART`s. Smaller ones are unchanged, so earlier releases still accept them.
- **Test:** `SnapshotTest#manifestAboveTheFrameLimitIsTransferred`.
- **Limit, by reading:** A peer connection drops what exceeds 64 MiB of unsent bytes, which is four times as many files. The response to `DESCRIBE_CHECKPOINT` is still one frame,
  so a backup of such a group fails with an error.
