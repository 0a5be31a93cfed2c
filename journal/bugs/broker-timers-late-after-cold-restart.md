# Timers are late after all nodes restart on saturated cores (open)

- **Found by:** a developer model's chaos run at 180,000 messages/s, and the [independent check](../independent-check.md) on disks of 300 IOPS.
- **Runs:** `bench chaos` on `flash-sale` with 256 B bodies, 20 s of warm-up and `{kind: kill, target: all}`, at 5bb688ff. Three nodes and the generator
  shared four cores of a busy machine, and other programs used its disk.

| Messages/s | Disk limit | Recovery after each crash, s | Latest timer, s | P4 |
|---|---|---|---|---|
| 2,000 | None | At most 9.3 in two crashes | 8.1 | Held |
| 10,000 | None | 17.6, 6.4 | 19.4 | Violated after the first crash only |
| 2,000 | 300 IOPS | 17.9, 6.9 | 17.7 | Violated after the first crash only |
| 2,000 | 300 IOPS | 4.8 | 4.4 | Held |

Four further runs at 2,000/s and 300 IOPS, two of them with a profiler, all violated P4. Their six recoveries took 18 to 27 s. A fifth with 1,000 queues took 41 and 55 s, but
the machine's steal time was over 50% just afterward. It was not recorded for the others.

- **Cause:** The cores are saturated. In the 12 s after one election, the generator used about 1.2 of the four cores, the nodes' JIT compilers much of the rest, and each replica thread
  about 0.2. The leader handed over for a stalled disk meanwhile. A profile of another run showed no single defect: the election took 3 s after the start, and then came the replay
  of the log, and 3 s in which consumers added 120,000 queues to their streams. No timer fires before the replay ends, and only its bytes are bounded, not its duration.
- **Test:** `ColdRestartScenarioTest#timersArriveOnTimeAfterALongReplay` is expected to fail: 7 MB are replayed at 1 MB/s. With a short replay, the timers are on time.
  The simulator charges for bytes alone, so 30,000 queues instead of 16 added only 0.5 s there.
- **Status:** No fix was attempted. Timers cannot fire before the replay, which may cancel them. More frequent checkpoints would shorten only that part, and add I/O.
  Neither 180,000/s nor a failover inside a burst of 3 million was run.
