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
pomelo bench run flash-sale --find-max-rate --read-from-leader   # against separate machines
```
