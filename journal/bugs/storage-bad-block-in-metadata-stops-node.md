# A bad sector in a metadata file failed every start

- **Found by** an independent model that tested storage.
- **Symptom:** Each start exited, although the other copy was intact.
- **Cause:** Only a checksum mismatch counted as damage.
- **Fix:** `FileFormat` reports a failed read as damage. `MirroredFile` writes whole blocks, because the kernel reads a block before a partial write.
- **Test:** `RecoveryFaultTest#readErrorInOneCopyIsDamage`.

Checkpoint sections had the same mistake.
