# A snapshot never ended on a slow link

- **Found by** an independent model that tested storage.
- **Symptom:** At 10 Mbit/s, seven transfers of 5 MB failed.
- **Cause:** Requests were repeated after a fixed 500 ms, and each repetition queued another chunk.
- **Fix:** A duplicate response raises the interval toward twice the latency, up to 8 s.
- **Test:** `BlockedRebuildTest#chunksThatTakeLongerThanTheRetryIntervalAreNotRequestedEverMoreOften`.

Measuring the time between duplicates failed, because they can arrive together.
The reproducer still failed then: the sender serves only its latest manifest, so the receiver now adopts that. No unit test covers this part.
