# A manifest above one frame blocked every snapshot

- **Found by:** A model that read the snapshot code.
- **Symptom:** With a file list above 16 MiB, which is about 600,000 index files, a replica was never rebuilt. This was shown with long file names in the Raft simulation only.
- **Cause:** The manifest was one peer message, and the receiver refuses larger frames.
- **Fix:** Such a manifest is sent as `MANIFEST_PART`s. Smaller ones are unchanged, so earlier releases still accept them.
- **Test:** `SnapshotTest#manifestAboveTheFrameLimitIsTransferred`.
- **Elsewhere:** The response to `DESCRIBE_CHECKPOINT`, which a backup needs, was one frame too, and now has pages. `#checkpointAboveTheFrameLimitIsDescribedToATool` was an expected failure before.
  No backup of so many files was run.
- **Above the peer buffer:** A connection drops what exceeds 64 MiB of unsent bytes, about 2.4 million files, and each retry began a new manifest. A receiver now asks for the rest of the same one.
  The test's first case delivers one part for each request. A sender of 0.3.0 ignores the added fields, so the request has them at any format version, which an empty replica does not know.
