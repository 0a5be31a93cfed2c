# Timers are late after all nodes restart on saturated cores (open)

- **Found by:** a developer model's chaos run at 180,000 messages/s, and the [independent check](independent-check.md) on disks of 300 IOPS.
- **Runs:** `bench chaos` on `flash-sale` with 256 B bodies, 20 s of warm-up and `{kind: kill, target: all}`, at 5bb688ff. Three nodes and the generator
  shared four cores of a busy machine, and other programs used its disk.

| Messages/s | Disk limit | Recovery after each crash, s | Latest timer, s | P4 |
|---|---|---|---|---|
| 2,000 | None | At most 9.3 in two crashes | 8.1 | Held |
| 10,000 | None | 17.6, 6.4 | 19.4 | Violated after the first crash only |
| 2,000 | 300 IOPS | 17.9, 6.9 | 17.7 | Violated after the first crash only |
| 2,000 | 300 IOPS | 4.8 | 4.4 | Held |

- **Cause:** Not proven. In the second run, acknowledgements took 5 s before the crash, and each node logged a stalled disk after the election. In the third, deliveries
  resumed about 6 s after a node had started, for an unknown reason. Even the fourth left under a quarter of the cores idle while it sent.
- **Not reproduced in the simulator:** Five runs had two power losses of all nodes, 1,000 or 2,000 messages/s with 6% timers, and 16 to 30,000 queues; three had disks of 300 IOPS.
  No timer was over 1 s late. Those runs give no time to computation or to opening a replica.
- **Status:** No fix was attempted, and no deterministic test shows it. Neither 180,000/s nor a failover inside a burst of 3 million was run.
