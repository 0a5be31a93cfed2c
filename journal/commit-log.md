# Commit log

The log must acknowledge 200 MB/s within a few milliseconds, tell corruption from a torn write, and
restart in a time that does not depend on its size.

All figures are from a 32-core virtual machine with ext4 on one virtio disk. **The machine was busy**:
builds and tests shared its cores and disk (load average 4 to 16). Variants ran alternately, three times
each, and the tables list every run. The command, after `./mvnw package -DskipTests`, is below;
`CLASS_PATH` holds the classes of `protocol` and `storage`, the test classes of `storage`, Netty and SLF4J.

```
java -cp CLASS_PATH io.pomelo.storage.log.CommitLogBenchmark DIRECTORY direct recycled 200 4
```

Load is open-loop. Latency runs from the arrival of an entry's oldest message until its marker is durable.

## Roofline

One thread calling write and fdatasync, one run:

| Size | Growing file | Prewritten | Prewritten, `O_DIRECT` |
|---|---|---|---|
| 4 KiB, p50 | 331 µs | 151 µs | 127 µs |
| 64 KiB, p50 | 454 µs | 153 µs | 139 µs |
| 1 MiB | 1,040 MB/s | 1,675 MB/s | 2,392 MB/s |

## Direct or buffered writes

| Load, segments | Measure | Direct | Buffered |
|---|---|---|---|
| 1 MB/s, recycled | p50, ms | 1.03, 0.63, 0.65 | 0.96, 0.62, 0.62 |
| 200 MB/s, recycled | p50, ms | 1.4, 1.2, 1.6 | 2.9, 6.3, 1.9 |
| | p99, ms | 6.1, 7.3, 8.4 | 11.8, 18.5, 16.2 |
| 200 MB/s, new | p99, ms | 7.7, 12.6, 13.0 | 28, 100, 267 |
| 600 MB/s, new | MB/s | 507, 614, 601 | 419, 570, 470 |
| Saturation, recycled | MB/s | 1,141, 690, 1,329 | 973, 1,138, 973 |

Direct writes are the default: at 200 MB/s their p99 is about half, or less. At a low rate and at saturation
the runs show no difference. Saturation is about half the roofline. That was not investigated; the log
writer's copy into its staging buffer does not overlap its write, and the disk had other users.

The cost is that the page cache no longer holds what the tail cache has evicted. With four read threads and
256 records of 1 KiB per request (a separate, temporary program):

| Read | Records/s |
|---|---|
| Consecutive, from disk | 1,502,000; 1,361,000; 1,312,000 |
| A random 6% of the log, as timers are, from disk | 42,000; 18,000; 46,000 |
| The same records again, as after a prefetch | 641,000; 552,000; 594,000 |

A burst of 3 million scattered timers therefore needs minutes of prefetching, more threads, or its own copy
of the bodies. A copy from the tail cache took 111, 235 and 121 ns, and allocated 0 bytes.

In the runs above, the buffered variant also wrote its markers and the zeros of new segments through the page
cache. With `log-write-mode: buffered`, only entries do, since nothing reads the others; that change was not
measured by itself. The modes were then compared on a cluster.
[trade-off-runs.md](trade-off-runs.md) has the commands and conditions of these short runs; the host slowed round 2 of `flash-sale`.

| `flash-sale` at 100,000/s | Acknowledgement p50, ms | p99, ms | Delivery p99, ms | Cores, all nodes |
|---|---|---|---|---|
| Direct | 3.7, 8.3, 3.9 | 14.2, 21.3, 15.8 | 16.3, 24.2, 17.5 | 4.7, 4.1, 4.5 |
| Buffered | 13.7, 7.8, 6.2 | 52.2, 21.7, 19.8 | 83.6, 23.4, 22.0 | 5.1, 4.2, 4.7 |

The cluster agrees with the log alone: in the undisturbed rounds, the buffered median was 3.7 and 1.6 times the direct one.

## Preallocation

The preallocator stays two segments ahead of the log's end, in synced steps of 1 MiB, so it writes at the
log's own rate. The writer never waits for a whole segment: if it gets ahead, it takes the incomplete file
and extends it. A new node therefore starts without preallocating anything.

| Variant; new segments, direct | p50 at 30 MB/s, ms | p50 at 200 MB/s, ms | p99 at 200 MB/s, ms |
|---|---|---|---|
| Paced (chosen) | 3.2, 2.1, 1.9 | 2.0, 4.7, 1.7 | 9.6, 19.0, 8.8 |
| A whole segment at each rollover | 2.3, 2.6, 1.3 | 1.5, 2.0, 1.7 | 11.9, 11.8, 8.0 |
| Paced, one sync per segment | 4.0, 1.9, 2.8 | 1.7, 1.8, 2.9 | 6.6, 6.7, 19.5 |
| None: the writer grows the file | 6.2, 2.1, 3.7 | 4.0, 1.6, 4.5 | 13.6, 4.5, 18.8 |

The guess was that pacing would clearly beat both a burst and no preallocation. It did not: the spread
between runs exceeds the differences between variants. The clear gain comes from recycling, since writing
zeros doubles the bytes written. Preallocation stays because it also finds a full disk two segments before a
log write would. The comparison needs repeating on an idle machine.

## The sync marker

| Load, recycled, direct | p50 with the marker, ms | p50 with its write removed, ms |
|---|---|---|
| 1 MB/s | 1.03, 0.63, 0.65 | 0.53, 0.46, 0.55 |
| 200 MB/s | 1.06, 1.24, 0.96 | 0.61, 0.66, 0.71 |

The second sync costs 0.1 to 0.6 ms. That is about what protocol-aware recovery, which asks peers about an
ambiguous last entry, could gain. [sync-marker.md](sync-marker.md) compares the alternatives.

## Stale bytes

Position, checksum and the previous entry's checksum are not enough to reject stale entries. After a
truncation, the first removed entry still follows its predecessor. After a crash that tears entry 5 but
keeps entry 6, the leader sends an identical entry 5, and the old entry 6 is valid again.

| Option | Assessment |
|---|---|
| Erase the removed range | Its extent is unknown after a crash, and erasing is not atomic |
| Salt the checksum locally | Replicas could no longer compare checksums or forward stored bytes |
| Write epoch in an unchecksummed header field (chosen) | Truncation, reset and recovery are one atomic manifest write; completions of older writes are recognized by their epoch |

Recovery drops even intact entries above the marker. After a failed buffered sync they can be in the page
cache and not on disk, and a second sync would succeed. Only when a marker block is unreadable does it keep
them, because that block may have covered them.

The manifest and the vote are mirrored rather than alternated or renamed. With alternation, damage to the
newer copy would silently restore an older vote. A rename needs free space exactly when a full disk needs a
prefix deletion.

## Tail cache

Three layouts were considered, and only the last was built. Retaining the callers' buffers pins an unknown
amount of pooled memory. A ring buffer cannot lend slices to sockets, because it overwrites them.
Reference-counted, append-only chunks cost one copy on the replica thread, and a run of entries in a chunk is
already in network form.

## Recovery time

Opening a log of 1,054 MiB took 10, 12 and 13 ms with the checkpoint at its end, and 424, 418 and 418 ms
with the checkpoint 255 MiB before it.

## Tests

On a real 20 MiB tmpfs, the log reported the full disk, reopened on it, and wrote another 53 MB by recycling.

`CommitLogCrashTest` cuts the power at every I/O call of a random workload, and separately runs 300
consecutive kills and power losses on one disk. It passed with `-Dpomelo.seedCount=500`. Thirteen defects were
injected, one at a time:

| Defect | Caught by, among others |
|---|---|
| No sync of entries, of a completed segment, of the marker, or of the directory after a rename | `CommitLogCrashTest` |
| Entries written before a truncation is durable; completion of a truncated write accepted | `CommitLogCrashTest`, `CommitLogTest` |
| Segment recycled before the manifest is durable | `CommitLogCrashTest` |
| Segment recycled during a read | `SegmentRecyclingTest` |
| Write epoch not checked | `LogRecoveryTest` |
| No sync of a mirrored file at open | `VoteStoreTest` |
| No sync of a checkpoint, or of its directory | `CheckpointStoreTest` |
| No sync of the marker at open | Nothing; `SyncMarkerFileTest` was added for it |
