# A second region, and 35 minutes, on separate machines

## The questions

1. One machine's kernel cannot delay packets. At a round trip of 30 ms, what are a standby's lag, the primary's latency, and the pauses of a switchover and a failover? What do five replicas in three regions cost instead?
2. Do memory, descriptors and disk use level off over 35 minutes with real 30-minute timers, moves and object storage? Six nodes, a store and a generator need more cores and disks than one machine has.

## Method

Each node had a virtual machine with 4 cores and `--memory-budget 4GiB`, and the generator one with 8. The network is tunnelled, and two bare round trips inside a site took 4 ms, with a p99 of 9 to 23 ms.
All runs are single, at 416b3305, with 29,200 messages/s and `--clients 10 --members 2`. Bodies have 256 B unless stated.

## A standby, 30 ms away

`benchmarks/standby --server ADDRESSES stream|switchover|failover`. The generator stayed in the first region. No run with a checker had a failed send or a violation.

| Case | Target | Result |
|---|---|---|
| No standby, 40 s | | Acknowledgement p50 9.0 ms, p99 20.1 ms; two bare round trips had a p99 of 9 ms |
| Streaming, 60 s | Lag p99 of 200 ms | Lag p50 53 ms, p99 66 ms. Acknowledgement p50 10.4 ms, p99 24.9 ms; the bare p99 was 18 ms |
| The same with 1 KiB, 40 s | | Lag p50 56 ms, p99 72 ms. Acknowledgement p50 12.8 ms, p99 24.7 ms |
| Ten switchovers under `order-pipeline` | Sends pause for at most 5 s | The slowest send took 0.99 s, and the latest timer 1.4 s. 3.8 million messages and 16,098 check-backs |
| A failover after the primary was cut off | Serves in 10 s | The command took 4.0 s, and a new client's send succeeded after 4.9 s. The generator's sends stopped for about 6 s |

The primary is outside the limits on this network with and without a standby, so that part of the target is not shown. The standby's cost is not separated from the network's variation.

## Five replicas, 2 + 2 + 1, 30 ms apart

`leader-zone` was the generator's region. Acknowledgements had a p50 of 42 to 45 ms and a p99 of 54 to 68 ms in six windows. Both nodes of that region were then cut off:
the slowest send took 2.6 s, none failed, and no promise was violated. Afterwards the p50 was 69 ms, since the generator was a region away from the leader.

So five replicas cost about 34 ms on every send, and lose nothing. A standby costs at most a few ms, and withholds about the last 50 ms of sends until the lost region returns.

## 35 minutes

`benchmarks/workloads/soak-archive.yaml`, with `--disk-budget 14GiB` and MinIO on a further machine. A second group was added in minute 3, which took 27 s, and removed with `--await-retention` from minute 22.
62 million messages were acknowledged, with no failed send, no violation and no warning in a node's log. The latest timer was 195 ms late. The acknowledgement's p50 was 8.7 ms and its p99 39 ms;
each of the two moves delayed sends by up to 1.7 s. The table has the highest sample of the first group's nodes.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | 30 to 35 |
|---|---|---|---|---|---|---|---|
| Resident memory, MiB | 2,501 | 2,772 | 2,901 | 2,843 | 3,522 | 3,793 | 3,847 |
| Descriptors | 201 | 212 | 210 | 203 | 201 | 208 | 212 |
| Disk, MiB | 5,128 | 8,204 | 10,831 | 10,106 | 11,920 | 12,848 | 11,079 |

Descriptors and disk use level off. Memory rose by 0.9 GiB when the group took its keys and history back, and then by under 60 MiB in five minutes; it stayed within the budget. The store held 1.4 to 8.8 GiB.

## What these runs found

- `cluster bootstrap --directory` failed once the directory had its standby's configuration. That is fixed.
- `standby rejoin` had not finished after 4 minutes. It created 1,200 subscriptions one after another, each with several round trips over the link. It now creates only the missing ones, 16 at a time; that was not timed.
- The removal copied the archived history of only about one of 14,600 queues a second. It ended when that history expired.
- A first failover run is void: the cut came before the script had created its topic.
- `bench run --html` fails after its report on a machine whose JDK cannot load a font; the cause was not examined.

## 35 minutes on 0.5.0

The second question again, since the log now has [holes](log-holes.md), and moves and quotas have changed. The machines and the workload are the same.

One run of e809b1c6 acknowledged 62 million messages, with no failed send, no violation and no warning in a node's log. The latest timer was 202 ms late. `add-group` took 16 s, and `remove-group` 250 s.
The acknowledgement's p50 was 15.5 ms and its p99 127 ms, **above the 8.7 and 39 ms of 0.4.0**. The machines were not the same: the first group's lost 7 to 13% of their time, and two bare round trips had a p99 of 66 ms.
So this run shows neither a regression nor its absence. The slowest send took 0.9 s.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | 30 to 35 |
|---|---|---|---|---|---|---|---|
| Resident memory, MiB | 2,302 | 2,569 | 3,012 | 3,044 | 3,584 | 3,922 | 3,924 |
| Descriptors | 211 | 235 | 234 | 212 | 213 | 233 | 227 |
| Disk, MiB | 3,887 | 6,886 | 9,786 | 10,919 | 12,347 | 11,810 | 11,631 |

The highest memory fell to 3,146 MiB by the end. The store held up to about 8.3 GiB.
