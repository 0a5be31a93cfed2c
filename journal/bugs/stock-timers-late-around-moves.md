# Stock consumers get timers late around a rebalance (open)

- **Found by:** The [final check](../final-check-0.4.md), with `tools/history-check/run DIRECTORY growth --seed 4089`. Clients had default settings and stable addresses.
- **Symptom:** 46 timer deliveries were late on six saturated cores, and one on 13 cores. Native consumers were at most 4.0 and 1.6 s late. Nothing was lost or reordered.

| Case | Late deliveries | Cause |
|---|---|---|
| 13 cores: a leader loses its inbound peer traffic about 1 s after a rebalance's split | 1 of an orderly Remoting consumer, 5.7 s | By the client's log, it had locked the child but not yet pulled it. Its offset query then failed twice during the leader change, and it first pulled 5.3 s after the lock |
| 6 cores: the same fault | 26 of a gRPC push consumer, 10.4 s; 16 of Remoting push consumers, 6.0 s | The leader change was followed by the handover to nodes that had just started. The proxy's checks of two of them timed out, and forwarded pulls got no response within 2.5 s. The gRPC consumer's share was not separated |
| 6 cores: a split and two moves, without a fault | 4 of an orderly Remoting consumer, 7.8 s | Two lock requests exceeded the client's timeout of 1 s. The client then closes its connection, which fails all its pulls |
| Both: broker groups cannot reach each other for 5 s, after a move | Remoting push consumers, 6.3 s | Inferred: moved queues are served through their first group. Timers arrived once the partition had healed |

- **Limit of the comparison:** The run on 13 cores also had commit 45d57836, which changed how locks of moved queues are answered. It had no timeout that closed a connection.
- **Test:** None but that scenario. Its classifier still reports the first three cases as new.

## Growth without a fault

Two histories had a split, an added group, a rebalance and a removal, with default route intervals and stable addresses, at 12 sends a second for each stock producer. Nine nodes and all clients shared four cores of an overloaded machine.
No send failed, and of about 280,000 deliveries, these were late.

| Run | Late deliveries | Cause |
|---|---|---|
| 1 | 107 of a lite-pull consumer, 30 s | At the [proxy's reload](history-proxy-reload-disables-failover.md), the client replaced a closed channel without failing its pulls |
| 1 | 4 of a gRPC simple consumer, 9.2 s | [Fixed](grpc-simple-consumer-waits-at-removed-node.md) before run 2 |
| 1 | 3 of an orderly Remoting consumer, 6.1 s | The lock of a child timed out during its move. The client's next attempt followed its heartbeats to the added group's nodes, 3.6 s later |
| 2 | 2 of an orderly Remoting consumer, 6.6 s | A member rebalanced during a split's delay, and did not get a queue's lock. It was then [refused the member list](remoting-timers-late-after-rebalance.md#what-remains) until the split |

By reading, and without a test: while a home group has a running node but no majority, its stable addresses lead to no node, and routes keep that node as the master. Its moved queues then stop for Remoting clients behind the proxy.
