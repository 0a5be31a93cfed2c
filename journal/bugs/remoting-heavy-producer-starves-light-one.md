# A heavy Remoting producer starved a light one

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** With the peer links limited to 40 Mbit/s, one stock producer offered 6 MB/s. Another one's small sends took a median of 2.3 s, and 2 of 11 failed.
- **Cause:** A node's connections share one producer, which is a FIFO. One connection could fill it with the whole budget for requests.
- **Fix:** A connection with about 1 MiB in at least four unanswered sends waits in `SendWindows`. In one such run, the median was 0.46 s and none of 38 sends failed.
- **Test:** `SendSchedulerTest#plainSendsOfAHeavyClientDelayALightOneByOneWindow`, seen failing before.
- **Second case, fixed:** Sends with `__SHARDINGKEY` and gRPC sends had no window. Both adapters now keep one for each connection and broker group, so that an outage blocks only its own keys.
  The same test failed with a key, and `#outageOfOneGroupBlocksOnlyTheSendsOfItsKeys` covers the outage. The effect on a light gRPC producer's latency was not measured.
- **Cost:** One connection sends at most that much to a group in a commit's latency. A send that waits is refused after 1.5 s instead of 2.5 s.
