# A manifest above one frame blocked every snapshot

- **Found by:** A model that read the snapshot code.
- **Symptom:** With a file list above 16 MiB, which is about 600,000 index files, a replica was never rebuilt. This was shown with long file names in the Raft simulation only.
- **Cause:** The manifest was one peer message, and the receiver refuses larger frames.
- **Fix:** Such a manifest is sent as `MANIFEST_PART`s. Smaller ones are unchanged, so earlier releases still accept them.
- **Test:** `SnapshotTest#manifestAboveTheFrameLimitIsTransferred`.
- **Elsewhere:** The response to `DESCRIBE_CHECKPOINT`, which a backup needs, was one frame too, and now has pages. `#checkpointAboveTheFrameLimitIsDescribedToATool` was an expected failure before.
  No backup of so many files was run.
- **Limit, by reading and not tried:** A peer connection drops what exceeds 64 MiB of unsent bytes. That is about 2.4 million files, or six for each of the 400,000 queues that a group may have.
