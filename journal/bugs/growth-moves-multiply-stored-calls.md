# Repeated moves multiplied the stored calls of RocketMQ clients

- **Found by:** The simulator with `--growth`, in 1 of 200 seeds.
- **Symptom:** A checkpoint section grew to 1.8 MB instead of 0.16 MB. The target then stayed short of disk space, so its move never ended.
- **Cause:** A shard that returned to a group within a minute added a second row for each call, and the next move exported both.
- **Fix:** A move exports only the last row of a call.
- **Test:** `StoredCallsTest`.
