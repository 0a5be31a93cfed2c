# Where the time goes on 24 groups

## The question

One machine cannot hold 72 nodes of four cores, and has no network. On 0.1.0, 700,000 messages/s on 24 groups had an acknowledgement p99 of 73 to 85 ms before any fault, and the
suspected cause, about one message in each packet, was [never proven](many-groups.md#24-groups). At full size: which share of a send's time is the network's own, which machines are the slowest, and are they
computing, sending, writing or waiting? A rehearsal on three groups checks the scripts, and gives the base for scaling.

## Method

Each node has a virtual machine with 4 AMD EPYC cores, and each group one 8-core generator. The network is tunnelled by processes on the same cores, and the machines' hosts have other tenants. All runs are single.

```sh
export POMELO_JVM_OPTIONS="-Xms6g -Xmx6g -XX:-UseZGC -XX:+UseG1GC -XX:+UseTransparentHugePages -XX:MaxGCPauseMillis=10"
bin/pomelo bench run flash-sale --body-size 256B --clients 3 --members 1 --warm-up 30s --duration 40s --shard I/24 --start-at MS   # on generator I
benchmarks/sample-host --pid PID --http-address HOST:7403 --duration-s 70 >HOST.json                                             # on every machine
benchmarks/summarize-hosts --from-ms MS --duration-s 40 *.json
```

The job is a stream, so its phases are those of one send. The **limit** of an acknowledgement is two round trips, from the client to the leader and from there to a follower, and one sync.
The generator measures two bare TCP handshakes during the run. They suffer from our own packets, so the limit on a quiet network is given too: twice the least round trip of 2 ms, and 0.9 ms for the sync.

## Before the speed work: 4cd6dc3a, 700,000 messages/s

705,000 messages/s were acknowledged, with no failed send and no violation. Times are in ms. The last three columns rank the 24 generators, 24 leaders or 48 followers.

| Phase | Limit | Typical | Slowest 1% | Median machine | 90% | Last |
|---|---|---|---|---|---|---|
| Schedule to acknowledgement | 4.9 quiet; 19.8 under this load | **29.3** | **1,622** | 28.5 (p50) | 41.4 | 43.0 |
| Of that, waiting for a free caller | 0 | 0.4 | 1,278 | 0.4 (p50) | 0.8 | 0.9 |
| Two bare round trips | 4 | 18.9 | 83 | 19.4 (p50) | 31.1 | 37.3 |
| Arrival at the leader to acknowledgement | 2.9 | | | 12.0 (mean) | 36.0 | **243** |
| A follower's write and sync | 0.4 | | | 0.9 (mean) | 2.8 | 8.4 |
| Schedule to handler | 5.9 | 39.2 | 1,729 | 38.2 (p50) | 52.1 | 52.5 |

| Share of the machine's time: median (90%) | Leaders | Followers | Generators |
|---|---|---|---|
| Computing in user mode, with the tunnels' | 18% (19) | 11% (12) | 17% (21) |
| In the kernel and interrupts, mostly for packets | 39% (42) | 22% (25) | 27% (29) |
| Withheld by the host | 8% (20) | 6% (33) | 13% (23) |
| Idle | 35% (41) | 59% (68) | 41% (52) |
| The disk is busy | 26% (31) | 21% (32) | 28% (31) |
| Our process, of the machine's cores | 23% | 15% | 24% |
| The replica thread runs; waits for a CPU | 37%; 28% | 24%; 4% | |
| The network thread runs; waits for a CPU | 26%; 55% | 9%; 4% | |
| TCP segments sent; received, a second | 59,800; 40,000 | 29,700; 13,900 | 65,400; 58,900 |

**The typical send waits for packets.** A leader has 27,800 messages a second and 100,000 segments, and the tunnels use 1.3 of its cores against our 0.9. A second run kept the rate, but had one producer client and one consumer group
on each generator. A leader then had 58,000 segments, the bare round trips fell from 18.9 to 5.8 ms, and the acknowledgement's p50 from 29.3 to 14.8 ms. That run also has a quarter of the deliveries, so it does not separate their packets from the sends'.
Three groups at the same rate for each had 36,600 segments, and a p50 of 19.3 ms.

**The tail is one machine.** Its host withheld 40% of the time, against 6% for its followers. Its mean acknowledgement took 243 ms, and up to 576 ms for seconds on end. Every generator's callers collected at that group,
so all 24 had a p99 of about 1.6 s, although the next slowest leader's mean was far lower. In its bad seconds that leader acknowledged 12,000 to 20,000 messages, and in one good second 53,700, so it had the capacity.
The group with the hottest keys had 1.7 times the median's rate, and was not among the slowest.

**Saturation** with the same clients was 1,245,000/s, rising from 0.90 to 1.65 million in its three windows. The same leader held the callers again, with a mean of 335 ms against a median of 9.7. The median leader was 39% idle.

## The commit window collapsed under jitter

The slow leader's lowest rates fit the smallest [commit window](admission.md), about 310 messages, at a latency of 20 ms. The window was the throughput times a target that followed the *lowest* latency. Once the *mean* exceeded the target,
each window lowered the throughput that sized the next. `CommitWindowTest` reproduces that: rounds of applies with exponential stalls. The table has the share of the pipe's capacity, and the longest latency in ms.

| Target | Stalls of 40 ms | 80 ms | 200 ms | Remark |
|---|---|---|---|---|
| 1.5 base latencies | 7%; 370 | 3%; 741 | 2%; 1,004 | Before |
| Base + (mean − minimum) of periods of 500 ms | 57%; 385 | 83%; 963 | 79%; 1,268 | |
| The same × 1.5 | 98%; 610 | 97%; 1,090 | 92%; 2,435 | |
| The same × 1.5, over the last 16 samples | 99%; 1,042 | 99%; 1,747 | 97%; 2,340 | Fails the test of a sudden change: a growing queue counts as jitter, and feeds itself |
| **Base + 1.25 × twice the mean fall between samples** | 86%; 386 | 89%; 963 | 92%; 1,686 | Chosen |
| The same × 2 | 98%; 673 | 96%; 963 | 95%; 1,672 | |

The cost: after the jitter ends, a saturated group's queue takes between 4 and 10 s to return to 30 ms. `OverloadScenarioTest` passes unchanged.

A real-process reproduction failed. With both followers stopped for up to 100 ms between runs of 5 ms, the old and the new window did not differ beyond the noise of a busy machine. With runs of about 2 ms, the new one had a
p99 of 4 s at 15,000/s on an idle machine, but the followers then had about 4% of a core, so that shows starvation and not jitter. The script was dropped.

## After the changes

Each column is another set of machines, with other neighbors, so only the large differences mean anything. The questions were whether a leader that paces only on a shortage still paces where packets are short,
whether the tail goes when leaders leave slow machines, and whether the system holds through the three failures.

| 700,000 messages/s; ms | 4cd6dc3a | 3520f183: the window, pacing on shortage, no erasure | ff4ca898: also leaders leave slow machines, and followers pace deliveries |
|---|---|---|---|
| Acknowledgement p50; p99 | 29.3; 1,622 | 22.4; 1,606 | **23.9; 83** |
| The limit under this load, two bare round trips: p50; p99 | 18.9; 83 | 12.4; 103 | 19.3; 56 |
| Generators' p50: median; 90%; last | 28.5; 41.4; 43.0 | 19.6; 41.5; 47.6 | 24.0; 26.9; 35.6 |
| Delivery p50; p99 | 39.2; 1,729 | 27.6; 1,704 | 29.4; 92 |
| Leaders' mean acknowledgement: median; 90%; last | 12.0; 36; 243 | 9.3; 80; 154 | 7.5; 9.4; 13.7 |
| Of that, admission | | 0.2; 49; 106 | 0.2; 0.4; 2.1 |
| Leaders' stolen time, %: median; 90%; last | 8; 20; 40 | 10; 44; 53 | 1; 4; 14 |
| Followers' stolen time, % | 6; 33; 44 | 5; 30; 55 | 2; 14; 18 |
| A leader's time, %: user; kernel; idle | 18; 39; 35 | 15; 37; 36 | 16; 42; 40 |
| Segments a second, thousands: a leader; a follower | 100; 44 | 115; 64 | 108; 58 |
| Saturation, messages/s | 1,245,000 | 1,372,000 | Not run |

No run had a failed send or a violation. In the last, the median leader spends 1.2 ms queueing, 0.2 in admission, 0.9 batching, 2.8 writing, 3.3 replicating, 0.6 applying and 1.0 responding.

**The window alone did not remove the tail.** Three leaders with 44 to 53% stolen time still had means of 80 to 154 ms, most of it in admission. My guess that the slow leader had spare capacity held only in its good seconds.

## Leaders leave slow machines

In the first two sets of runs, each leader with a mean above 60 ms lost over half of the CPU time that it asked for. In all but one case, a follower lost under a fifth.

| Signal | Verdict |
|---|---|
| The leader's own latency | Not built: overload and a slow network raise it on any node |
| Time on the run queue | Not built: a leader's own load raises it, from 4% on a follower to 28% |
| Stolen time, as a share of all time | Not built: it grows with the load too |
| **Stolen time, as a share of the time that is not idle** | Chosen. Followers report it, and a leader at 35% hands over after 10 s to one that is 25 points lower |

The third column above does not show this change's gain, because its machines were much quieter. The next run's were not: followers lost 12% in the median, 35% at the 90th percentile and at most 49%, but the leaders only
5, 14 and 18%, and the slowest leader's mean was 20 ms. There were 17 changes of leader before the faults. No run had the change switched off on the same machines. It does not help a group with two slow machines, or against other processes on the same machine.

## The three failures, with all leaders killed

`three-failures.yaml --clients 3 --members 1 --duration 100s` at d854a972. The producers stop at 30 s, all 24 leaders are killed at 50 s and stay down, and at 60 s the producers return and 3 million of 60 million timers fall due.

**No promise was violated. The latency is missed by far, and 1,035,633 sends failed.** All of those were never sent, by two generators that were 10 s behind their schedules; the worse one's host withheld 64% of its time.
The burst was at most 0.8 s late, and 4,192 open transactions were resolved in 2.7 s. The table has the median of the other 23 generators, and their worst.

| Seconds | Acknowledgement p50, ms | p99 |
|---|---|---|
| 0 to 30 | 26 to 30; 99 | 131 to 157; 887 |
| 30 to 50 | 23; 109 | 169 to 315; 703 |
| 50 to 60 | 190; 527 | 3,572; 4,176 |
| 60 to 70 | 881; 2,353 | 5,226; 6,255 |
| 70 to 100 | 31 to 37; 5,177 | 816 to 2,074; 7,422 |

0.1.0 had a p99 of 557 and 692 ms in the two worst windows, on other machines. An earlier run of ours, on the quiet machines at ff4ca898, had about 1,200 and 1,350 ms there and 200 ms afterwards, so **a slower failover than 0.1.0's is not excluded**.
That run is otherwise void. I had given each generator one server address, and the eight whose node was killed could not restart their producers: 7.8 million sends failed, and the checker reported 20,845 undelivered messages, all on those eight, behind transactions
that nobody resolved. The other 16 had no failure and no violation. The same run had 63 warnings of disks stalled for a second and about 64 elections, nearly all in two bursts of 3 s across the machines, at the creation and the deletion of its topics.
The next run had three such warnings. The cause is unknown.

## What stands in the way

- **The test network.** The typical send takes 1.2 times, and the slowest 1% 1.5 times, two bare round trips under the same load. But our packets make those round trips five times their quiet value: a leader has four segments for each message,
  and more than before the change of pacing. Fewer need a client that waits before it sends to a group with little traffic, and one stream for a client's consumer groups. Neither was built.
- **A group without a spare replica has nowhere to go.** With one node down, the slower of the other two is in every commit.
- **Synchronous callers collect at the slowest group**, so its latency becomes every group's.
- A client still needs one connection for each leader. It now closes the others after 10 s without use, which lowered a generator's connections from 1,058 to 906.

## Questions for the release

One machine cannot hold 999 nodes, or cut a zone's power. Do 333 groups still start, route and fail over, now that the controller has shards, subscriptions and a node registry?
On the final code, what do 24 groups do for five minutes, when a zone loses power at the peak, when a group is added at the peak, and at saturation against one group?

## 333 groups

999 nodes shared 72 machines, with `--memory-budget 768MiB --disk-budget 448MiB --thread-count 1`, and four generators ran `many-groups.yaml`. In each run under load, the machine with the controller's leader was cut off and lost power.
**Two kinds of request grew with the square of the cluster.** Both were new in 0.4.0, and neither shows with 24 groups.

| Code | Healthy after | Sockets on a machine | Acknowledgement p50; p99; slowest | Latest timer |
|---|---|---|---|---|
| ec91c819 | Not after 200 s; most groups had no leader | 24,000 | | |
| Each node asks 9 others a second for their release, instead of all | 35 s | 28,000 | 49 to 51 ms; 460 to 510 ms; 6.7 s | **5.07 s, twice** |
| The [fallback for a slow controller](subscription-metadata.md) also backs off by 40 ms for each group beyond 24 | 32 s | 1,946 | 15 to 20 ms; 113 to 194 ms; 1.3 s | 0.9 s |
| [0.1.0](runs-0.1.md#333-groups), on other machines | 47 s | | 15 ms; 111 ms; 3.1 s | 1.8 s |

After the first fix I suspected the same check, and then the metadata gossip. The idle connections' byte counts, all multiples of an empty request's 12 bytes, identified the second cause.
No send failed. **The last run had three generators**: the fourth one's topic creation failed with "takes effect only when the controller is reachable again", before the fault, and was not examined. A node still logged a stalled disk now and then.
With hundreds of groups and no controller, messages now expire up to 12 s later. A fleet of 20,000 clients was not run; each still needs a connection to every leader that it uses, so it would reach a node's limit of 20,000 descriptors.

## The release: 15093db7

24 groups in three zones, with the method above. All runs are single, and none had a violation.

| Run | Result |
|---|---|
| 700,000/s for 300 s | 701,000/s, no failed send. p50 25 ms, where two bare round trips took 20 ms with a p99 of 58. The median generator's p99 was 75 to 99 ms in 23 of 30 windows, and **0.9 and 2.9 s** in the worst two |
| `flash-sale` at saturation, 30 s | 1,918,000/s, against 111,200/s for one group on other machines of the same kind: **72% of linear** |
| `order-pipeline` at saturation, 30 s, without pending timers | 360,000 orders/s, against 22,200 for one group: 68%. The generators had 6,300 to 17,700 |
| A 25th group at 700,000/s, with 720 topics | Done in 27 s, with loads of 0.95 to 1.07 times the mean. No failed send; the slowest took 3.5 to 5.6 s, and the worst window's p99 was about 1.8 s |
| The same with `flash-sale`'s 7,200 topics | **Nothing moves**: the splits would need up to 271,200 of the 200,000 queue ranges, and the command says so. One further try is void, because I had left such topics behind |
| `three-failures.yaml`, with one zone of 24 nodes cut off in the second of the burst and the producers' return | The elections ended within 2 s. The burst was at most 2.6 s late, and the open transactions were resolved in at most 3.6 s. **The p99 was 13 s** in that window, 7 and 4 s in the next two, and 1.2 s in the last. 75,406 sends failed, all of one generator that was seconds behind before the fault |

After the zone's loss, one generator's rate fell to half or three quarters for 17 s, and then exceeded its schedule by half. Its cause is unknown, since that run had no samples of the hosts. That generator was already 7% below its rate for 30 s before.

The table has 50 s of the first run. Times are in ms, and the last three columns rank the 24 leaders or 48 followers by their means.

| Phase | Limit | Typical | Slowest 1% | Median machine | 90% | Last |
|---|---|---|---|---|---|---|
| Schedule to acknowledgement | 4.9 quiet; 20.7 under this load | 25 | 82 to 95 | | | |
| Arrival at the leader to acknowledgement | 2.9 | | | 8.9 | 13.6 | 21.2 |
| Of that, waiting for the replica thread | 0 | | | 1.7 | 2.4 | 2.7 |
| Of that, writing; replicating | 0.4; 2.9 | | | 3.4; 3.3 | 4.9; 4.9 | 5.7; 6.0 |
| A follower's sync | 0.4 | | | 0.8 | 1.4 | 3.3 |

| Share of the machine's time: median (90%) | Leaders | Followers | Generators |
|---|---|---|---|
| Computing in user mode, with the tunnels' | 19% (20) | 12% (13) | 15% (18) |
| In the kernel and interrupts | 41% (42) | 24% (26) | 29% (31) |
| Withheld by the host | 2% (10) | 4% (17) | 4% (9) |
| Idle | 37% (39) | 59% (65) | 50% (56) |
| The disk is busy | 23% (26) | 20% (25) | 22% (27) |

The last leader had just taken over from a machine whose host withheld about half of its time. That machine had held every generator's callers for 7 s, which is the worst window. The other slow windows were not attributed.
What stands in the way is unchanged: packets, and the slowest group's latency becoming every group's.

## Questions for 0.5.0

One group on one machine [fails over within a second](failover-warm-up.md), so only separate machines can answer these. What do the surviving nodes and the clients of 24 groups do in the 20 s after
all leaders are killed? How do 0.4.0 and 0.5.0 compare on the same machines, and what is the highest rate that those hold? Two groups rehearse the scripts.

## Release 0.5.0

The method is as above, with `three-failures.yaml --clients 3 --members 1 --duration 90s --preload-time 40s`. All 24 leaders are killed at 50 s and stay down. At 60 s the producers return, and the burst falls due.
The hosts withheld up to 67% of a machine's time.

### What the failover waited for

| Cause | Evidence | Change |
|---|---|---|
| A new leader's commit window did not grow | Admission was over half of an acknowledgement | [A floor](window-floor.md) |
| Each checkpoint stopped the replica thread for 60 to 100 ms | A profile. Afterwards about 17 ms, on another machine | [One pass](checkpoint-capture.md) |
| 240 returning producers loaded their topics quadratically | 11% of a leader's replica thread | [Merged images](bugs/client-topic-lookups-are-quadratic.md) |
| Each connection sent 140 frames a second, whatever its round trip | A generator's sockets had 56,000 segments a second, 20,000 of them for deliveries | [Batches by the round trip](self-clocked-batching.md) |

**Only the floor has a run by itself.** Both runs of that pair failed millions of sends, and the one with the floor had **23,456 timers up to 9.9 s late**. In it, a machine that was 2.5 times slower than the others, with little stolen time,
won an election. It committed a fifth of its load once the producers returned, and led for 54 s. That case has no fix of its own, and did not recur on other machines.
In another pair, waiting a whole round trip instead of 8 ms lowered a generator's segments by 11%, and the p99 of the last three windows from 133 to 730 ms to 95 to 118 ms.

### 416b3305 against e4bba088

Three alternating pairs on the same machines, each release with its own clients. No run had a violation. Percentiles are the median generator's, of acknowledgements, in ms.

| | 416b3305 | e4bba088 |
|---|---|---|
| Failed sends | 550,374; 292,016; 0 | 0; 0; 0 |
| The worst p99 of the five windows before the kills | 1,303; 1,697; 436 | 150; 79; 106 |
| The window of the kills: p99 | 4,999; 10,387; 2,396 | 552; 642; 600 |
| The three later windows: worst p50 | 2,565; 2,377; 510 | 24; 38; 32 |
| Their worst p99 | 6,730; 8,536; 4,493 | **223; 555; 595** |
| The worst generator's worst p99 | 12,182; 11,444; 5,403 | 1,428; 1,072; 1,067 |
| Two bare round trips: p50, p99 | 13, 91; 14, 89; 13, 71 | 8, 63; 8, 65; 8, 65 |
| `flash-sale --saturate` at 256 B for 30 s, one run each | 1,990,000/s | 2,742,000/s |

Twice the bare p99 is about 128 ms. That is met in 14 of 15 windows before the kills, and in **none of the 9** after theirs. The old saturation rose from 1.6 to 2.6 million in its three windows, so that gain is uncertain.

Where the time goes in the last pair: the median machine, the 90th percentile and the last. The limit of a leader's part is 2.9 ms. Three nodes' samples are missing.

| | Before the faults: 416b3305 | e4bba088 | From 64 s: 416b3305 | e4bba088 |
|---|---|---|---|---|
| Arrival at the leader to acknowledgement, ms | 9.6; 22; 56 | 7.4; 14; 29 | 40; 174; 320 | 12; 33; 57 |
| Of that, admission | 0.6; 7.5; 40 | 0; 0; 0.2 | 19; 127; 278 | 0; 0; 0.1 |
| Writing | 2.6; 5.4; 6.7 | 2.9; 7.2; 7.7 | 5.4; 13; 39 | 3.1; 11; 22 |
| Replicating | 3.6; 6.8; 7.8 | 2.7; 6.9; 15 | 11; 32; 48 | 6.6; 23; 30 |
| The median leader's time, %: user, kernel, stolen, idle; disk busy | 16, 38, 6, 37; 20 | 15, 36, 6, 37; 22 | 22, 37, 8, 31; 22 | 18, 34, 9, 35; 24 |
| Segments a second with the tunnels', thousands: leader, follower, generator | 122, 56, 181 | 103, 37, 115 | 136, 46, 136 | 102, 35, 99 |

**What stands in the way.** With one node down, the slower of the other two is in every commit. The slowest leaders either lose 34 to 51% of their time, or wait 55 ms for their only follower.
Packets still take a third of a leader's machine. With 7,200 topics, a leader's retention scans stall it for 30 to 50 ms about every 6 s; that is not changed.
