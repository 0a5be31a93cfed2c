# Late timers without a fault

Two runs broke P4 with no injected fault: one in [timer-restart.md](timer-restart.md), whose delivery fell 4 to 8 s behind, and one of
the load sweep in [docs/overload.md](../docs/operators/limits.md#overload). Neither recurred by itself, and their machines are gone. Each search found a
defect, but neither defect is proven to be the cause of its run.

## Delivery behind full connections

`flash-sale` at 50,000/s for 60 s, on three 4-core virtual machines with 3,000 IOPS and two 8-core generators. The network is tunnelled,
and a node's mean steal time was 0 to 17%. Each follower sends, and each generator receives, about 110 MB/s. Other machines of this
kind have carried 45 to 180 MB/s. With no limit on these, the delivery p99 was 52 ms, so links were capped to a little below that need.

```sh
bin/pomelo bench run flash-sale --server HOST:7400 --rate 50000 --warm-up 10s --duration 60s --shard I/2 --start-at UNIX_MS
```

*Before* is 7573c2e5 with temporary counters in `DeliveryMonitor`. *Moving* closes a follower's lagging streams.
*Exempt*, the shipped version, also counts no full connection on the leader. Every figure is one run, so small differences mean nothing.

| Capped link, Mbit/s | Version | Latest timer, s | Acknowledged/s | Note |
|---|---|---|---|---|
| One follower, 770 | Before | 3.1, 2.3 | 49,900 | |
| | Moving | 1.4, 1.5 | 49,900 | Alternated with the row above |
| Both followers, 780; leader, 1,100 | Before | 3.6 | 42,100 | |
| | Moving | 2.2 | 43,000 | |
| | Exempt | 2.3 | 36,200 | The lower rate is unexplained |
| One generator, 770 | Before | **23.8** | 49,900 | The other generator: timers 0.2 s, acknowledgement p99 33 ms |
| | Moving | **8.3** | **46,400** | The other: 0.1 s, **1,002 ms**. 191,000 sends of the capped one failed |
| | Exempt | **29.4** | 49,900 | The other: 0.1 s, 60 ms |

### The rule of most streams misses a slightly slow node

With a follower capped, 30 to 40% of its connections were full, lagging streams had credit, and they fell 2.8 s behind while the node
reported a delay of 0. TCP shares a link equally, so only the busiest streams lack bandwidth. The lag ended when a majority happened to
be blocked.

| Option | Result |
|---|---|
| Count any full connections of two consumer groups | Not built: two slow consumers would throttle all producers |
| Attribute by `TCP_INFO` | Not built: the congestion window limits the sender whichever link is slow |
| A follower closes a stream that lags on a full connection, without attributing it | Chosen. The consumer moves to the leader, where a full link slows replication, and so admission |

In a run where the leader itself had 780 Mbit/s, its delay stayed 0 and the commit window alone throttled sends, as intended.

### Which link limited the original run

Unknown. A capped node gave at most 3.6 s. Only the capped generator reproduced the symptom, a lag beyond 4 s that keeps growing while
nothing is throttled, which makes the consumers' machine the likelier limit. That is a slow consumer, which admission is meant to
ignore. The checker reports its timers as late all the same. A generator short of CPU was not tried.

### A wrong guess, and its cost

I expected that moving streams could throttle no send, and measured the capped generator only after the change was merged. The leader
then served little but slow streams, so most of its streams were blocked, and it attributed that to its own network. Slow links of two or
more consumer groups therefore slowed all producers, which they had not before. The leader is now exempt from the rule, which removed
that. The one run with all nodes' links capped then had 16% less goodput; it was not repeated.

### What remains

- A consumer whose link carries less than its topics does not keep up, so its timers are late with everything else. Letting a timer overtake
  would need delivery out of offset order, together with the earlier messages of its key. That is not built.
- A stream on a slow consumer link moves to the leader and back every 5 s, until it lags by 5 s and counts as a replay. Each return used to
  discard the records in transit, which the full link then carried again. The consumer now drains them first. The capped run was not repeated.
- Socket buffers held up to 25 MB on a follower. That lag is invisible to it, and delays the notice that a stream has closed.
- With all links capped, the rate swings between half and all of the offered load, because too many streams move at once.

## Blocking handlers on a busy machine

Four runs at 300,000/s, beside other heavy load, had timers up to 20 s late. In the two that were inspected, only the consumer group with the 2 ms handler was late.

That group needs over a hundred concurrent calls in each member, and several hundred once its threads wait for a core. But only one worker could be starting at a time, and it
started the next. Concurrency thus grew by one for each scheduling delay, and fell to zero whenever the ready queue was empty. With a delay of 10 ms,
reaching 500 calls took 5 s. Groups with fast handlers need one worker, which explains why they were on time.

As many workers may now be starting as are running. In `HandlerPoolTest`, ten scheduling delays reach the limit of 200 calls, which they did not before.
The runs themselves were not repeated under contention. The same defect may have caused the run above, whose generators had eight cores.

## A stall in the drain

The original stall began 0.75 s before the last timer was due, and lasted 7.8 s. That run was repeated on two 8-core machines, whose
ext4 is mounted with `discard`:

```sh
NODE_CPUS=1 DISK_MIB_PER_S=120 benchmarks/run benchmarks/workloads/overload.yaml --rate=28587 --duration=20s
```

| Experiment | Result |
|---|---|
| 13 runs before the change, beside a process that synced 4 KiB every 50 ms | No late timer, and no sync above 200 ms |
| Counting a node's segments every 50 ms, in four runs | Deletion starts 0.60 to 0.82 s before the last timer is due |
| Its pace before the change, two runs | 5 segments of 64 MiB in 0.16 s; 6 in 0.55 s |
| After the change, two runs | One every 0.5 s, and no late timer |
| All three disks blocked for 7.7 s at that moment | As in the original: 1,710 timers up to 7.9 s late, no log line, two more descriptors, 207 MiB released |
| The generator paused instead | Timers as late, but no further descriptor |

The workload's timers are due after 20 s, which is also when a log without a new segment counts as idle. An idle log reported no
headroom, in order to give up its spare segments. No headroom also means that space is short, so the limit of 128 MiB/s was off, and all
three replicas deleted about 1 GiB together on their shared disk. Idleness and headroom are now separate arguments.

The original release of space seemed to come 2 s into the stall only because disk use is sampled every 10 s.

The timing and the injected stall point to the disk, at the moment of that deletion. Whether the deletion caused it is unknown: these
disks discarded 1.2 GiB in a second without a stall. Nothing shows that the paced deletion would have avoided it. Firing needs a commit,
so timers are late for as long as a majority's disks stall. The nodes [now log that](bugs/raft-disk-stall-not-logged.md).
