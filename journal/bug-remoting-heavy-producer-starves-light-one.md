# A heavy Remoting producer starved a light one

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** With the peer links limited to 40 Mbit/s, one stock producer offered 6 MB/s. Another one's small sends took a median of 2.3 s, and 2 of 11 failed.
- **Cause:** A node's connections share one producer, which is a FIFO. One connection could fill it with the whole budget for requests.
- **Fix:** A connection with about 1 MiB in at least four unanswered sends waits in `SendScheduler`. In one such run, the median was 0.46 s and none of 38 sends failed.
- **Test:** `SendSchedulerTest#plainSendsOfAHeavyClientDelayALightOneByOneWindow`, seen failing before.
- **Remaining, by reading:** Sends with `__SHARDINGKEY` do not count, because another broker group's outage would then block the connection. gRPC producers have no such window.
- **Cost:** One connection sends at most that much in a commit's latency. A send that waits is refused after 1.5 s instead of 2.5 s.
