# Failed writes of timer bodies were ignored

- **Found by** an independent model that tested storage.
- **Symptom:** The node kept running after 130 injected EIO errors.
- **Cause:** `StagingFile` tolerated every failure, because its files are a cache.
- **Fix:** It tolerates only failed reads and a lack of space.
- **Test:** `TimerBodyStoreTest#failedWriteOrSyncIsRethrown`.

Cost: such a node now stops. `WitnessFile` still continues after a failed write.
