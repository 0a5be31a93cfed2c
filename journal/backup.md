# Backups and the promotion of a survivor

## Problem

A `tar` of running nodes failed `storage verify`, because segments are recycled and checkpoints are replaced during the copy. A broker group
that had lost two disks could not continue at all.

## Backup

| Option | Why not, or why |
|---|---|
| A learner that is stopped and copied | Its leader would keep log for it, and it needs a node's certificate and a reachable peer port. |
| Each node writes to a shared directory | Every host needs the mount, and a slow mount blocks a node's I/O threads. |
| **The command pulls entries and checkpoint files from a follower** | Chosen. A node does nothing between two requests, and the write path is unchanged. |

Committed entries are the same on all replicas, so an incremental backup continues from any of them. Checkpoint files differ between replicas,
and are reused only while the source process lives. They are a few percent of the data.

The log is copied first, as for a snapshot, because the source keeps a checkpoint only briefly. The end of the backup is fixed last: all commit
positions are read between two equal readings of the controller's. Fixing it first would need a checkpoint that outlives the whole copy.

The first run at 50,000 messages/s of 1 KiB never finished. It copied 58 MiB/s, about as fast as the log grew, although the pacer allowed twice that.
My guess was the command's JVM, which ran SHA-256 without the optimizing compiler. That was the smaller part. For 485 MB from an idle cluster on a
shared machine, one run each:

| Change | Duration |
|---|---|
| None | 10.3 s |
| The optimizing compiler | 8.7 s |
| Also hashing and writing beside the next reads | 4.0 s, and 3.1 s in a second run |
| Also reads of 4 MiB instead of 1 MiB | 3.6 s |

Two runs of `benchmarks/disaster-recovery --rate 50000`, shortened to the backups, had the three nodes and the backup on one disk of a 32-core machine:

| Version | Backup | Acknowledgement p99 of the worst 10 s |
|---|---|---|
| Reads of 1 MiB, writes in between | Unfinished at 58 MiB/s | 28 ms |
| Reads of 4 MiB, overlapping writes | 4.3 GB in 43 s, and an increment of 453 MB in 5.4 s | 850 ms, against a limit of 40 ms |

The second run's latency was normal during the copy's last 9 s, at about the same rate of writes. I therefore suspect the large reads from disk, and
since they gained nothing, reads are 1 MiB again. **That combination has not been measured under this load.**

## Restore to other hosts

Rewriting the addresses inside every checkpoint and log would tie the tool to each state format. Instead, the nodes get a plan whose topology
has a higher version, and the controller publishes it. Until then a node refuses `GET_METADATA`, or a trial restore would send its clients to production.

One `UPDATE_NODE` for each node does not work: the first would publish the others' old addresses in a still higher version. For the same reason, the
restore generation and the addresses begin in one command. My first version used two.

The new directory ids derive from the backup and the address, so hosts restore independently. Keeping the old ids would let a trial restore on the
original's host overwrite its witness file.

## Promotion

| Option | Why not, or why |
|---|---|
| Make the survivor the only voter | It would acknowledge messages that are on one disk. |
| Edit the stopped survivor's files | It needs a login on that host, and cannot compare the remaining logs. |
| **Make the running nodes the voters, even empty ones** | Chosen. The usual election and snapshot do the rest, and nothing commits before a second disk has the log. |

A promoted controller can be behind the broker groups, and would then reuse their metadata versions. It therefore accepts no change until all have
reported, and adopts the newest image. Its allocators are not in that image, so it skips ahead by two generations of queue ids.
