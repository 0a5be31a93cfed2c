# An independent check of splits and moves

A tester who wrote none of the code recorded what native, Remoting and gRPC clients sent and received on real processes, and checked the record against
[growth.md](../docs/operators/growth.md) and the [guarantees](../docs/guarantees.md). All nodes and clients shared 4 saturated cores, so the runs say little about latency.
The product was that of 33cad45b, and of 39f480eb for runs 4 and 5.

## Promises and results

| Promise | Result |
|---|---|
| An acknowledged send is never lost | Held |
| A key stays in order, also in a replay; no two of its calls overlap, timers included | Held, for all three protocols |
| A transactional message is delivered if and only if it is committed | Held |
| A timer is never early, and a cancelled one never arrives | Held |
| A timer is at most 5 s late | Broken without a fault by a clean close ([growth-clean-close-loses-commit](bugs/growth-clean-close-loses-commit.md)), at 5.2 s. A Remoting consumer once got one 5.6 s late without a fault. With faults, the runs cannot tell the product's share |
| Offsets, message ids, timer handles and transaction ids stay valid | Held for deliveries, cancellations and decisions. Broken for lookups by id ([growth-lookup-by-id-misses-message](bugs/growth-lookup-by-id-misses-message.md)) |
| History stays readable | Held for readers, resets and new subscriptions. Broken for searches ([growth-search-omits-messages](bugs/growth-search-omits-messages.md)) |
| A clean close, a split or a move duplicates nothing | Broken by a close during a handover ([growth-clean-close-loses-commit](bugs/growth-clean-close-loses-commit.md)) |
| No send fails | Held in the runs without faults |
| `remove-group` finishes with timers a year ahead | Held |
| `remove-group` waits for no consumer | It does if the backlog does not fit, and then may not resume ([growth-move-stalls-on-expirable-history](bugs/growth-move-stalls-on-expirable-history.md)) |

All four bugs are fixed since. `MoveDiskSpaceTest` reproduced the stall in only 2 of 8 runs.

## Recorded histories

`GrowthRun` in `grpc-tests` sends plain, transactional and delayed messages with each protocol, and holds a backlog, open transactions and timers 360 days ahead.
Its subscriptions include failing keys, slow calls, resets, retry topics and dead letters. `GrowthHistoryTest` is its short form,
which prints duplicates, failed requests and late timers but does not fail on them, since its fault or a loaded machine permits them. Any other anomaly fails it.

| Run | Groups added and removed | Faults during moves | Acknowledged and committed | Handler calls | Wrong results |
|---|---|---|---|---|---|
| 1 | 1, 2 | None | 6,635 | 45,204 | One lookup by id |
| 2 | 3, 3 | Kills of the source's leader and of the whole target; pauses of both leaders; a stall of all links | 12,246 | 100,038 | None |
| 3 | 3, 3 | Kills of the controller's leader, the target's leader and twice the whole source; pauses of the controller's and the source's leader | 14,596 | 111,796 | None |
| 4 | 3, 3 | None, but about 50 clean closes | 8,796 | 80,611 | Three duplicates after one close |
| 5 | 1, 2 | Three partitions between all broker groups | 6,737 | 48,367 | None |

Runs 2, 3 and 5 had splits and resets at random times. In runs 2 to 4, seven searches failed with `QUEUE_SEALED`.

## Other runs

| Run | Result |
|---|---|
| `bench chaos growth --seed 1 --duration 4m --rate 600 --groups 1`: 16 faults, 155,603 acknowledged | P1 to P3 held, and storage was valid on 21 nodes. Nine timers were late after a clean close |
| Commands: `add-group`, `rebalance`, `topic delete`, `remove-group 0`, and restores of two backups from after the handover | Each time 10,000 messages arrived once, and old handles and transaction ids worked |
| Commands: `remove-group` into a nearly full disk, `--cancel`, and again | Nothing was lost. The removal stalled |
| `PendingMoveTest`: a backup and restore, topic deletion, a split, a crash of all nodes, a reset and dead letters while a move waits | Passes |

## Smaller differences from the documents

- `timer count` counted moved timers twice for several seconds after the move had ended, in two of three runs. `timer list` was right.
- With one source, `remove-group` reported "2 groups to hand over their keys".
- While the source of one move was down, each retry of a split cancelled another, healthy move: four times in 10 s.
- In one handover of the chaos run, sends took up to 2.4 s. The documented pause is under a second.

## What failed in the check itself

- `GroupPartitionProxy` looked up every connection's source when a partition began. On saturated cores, that stalled all links of run 2. It now does so for each new connection.
- The first offset check failed when a Remoting client's own retry, after its node's death, stored a second copy, which the README lists. It now compares a stock send's first copy,
  also between native and Remoting consumers. After a fault, it allows a gRPC consumer's documented stale copies, although no run had one.
- A race is a poor expected failure. Reading one page of a search before a split and the rest after it made that one deterministic.
- A stock producer whose name servers were all in a removed group retried forever, as the documents say it would.

## Not checked

Backups and restores with stock clients or under load, a restore of only the source or the target, promotions, topics with `transaction-order=commit`,
Remoting selectors, broadcast and pull consumers, gRPC simple consumers, crashes of stock clients, and balance under Zipf traffic.
