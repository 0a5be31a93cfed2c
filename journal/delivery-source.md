# Delivery from the leader or from followers

## Problem

`flash-sale` has four consumer groups, so a group of nodes sends each message six times: twice to replicate it, and four times to
deliver it. A separate test machine sends about 180 MB/s.

## Options

The rates below are computed from that bandwidth and 1,100 bytes for each record.

| Source | Copies that the leader sends | Copies that each follower sends | Network roofline |
|---|---|---|---|
| Followers (default) | 2 | 2 | 82,000 messages/s |
| The leader: `readFromLeader()` | 6 | 0 | 27,000 messages/s |

The leader learns of a commit first, so its delivery saves one network hop. In exchange, its replica thread copies every delivered
record in addition to ordering every send, and a failover interrupts all streams instead of none.

The choice belongs to each consumer and not to the node, since one small consumer group with strict latency needs can read from the
leader at little cost to the others. Either kind of consumer falls back to the other role when its preferred replica fails.

## Measurements

Loopback has no such bandwidth limit, so on one machine the comparison shows only the latency and the CPU cost.

```sh
benchmarks/trade-offs default leader-delivery -- flash-sale --rate=200000
```

On [separate machines](runs-0.1.md#many-groups), three 4-core nodes served
`plain --saturate --consumer-groups 4 --members 2 --body-size 1KiB --duration 15s`, alternately. No run had a failed send or a violation.

| 8-core generators | From followers, messages/s | From the leader |
|---|---|---|
| 3 | 53,300; 47,200; 43,800 | 44,300; 55,700; 44,800 |
| 7 | 92,300; 94,800; 109,600 | 79,400; 85,800; 72,500 |

The first series measured the generators' machines. In the second, followers gain 25%, far less than the computed factor of three:
the leader sent about 520 MB/s over its many connections, not 180. The followers' rate per generator is close to that of the first
series, so the generators probably still limit it, and 25% is a lower bound.
