# Many groups

The final figures are in [performance.md](runs-0.1.md#many-groups). Runs are single unless a count is given.

## Idle nodes

72 or 999 nodes on few machines should cost about 1% of a core each when idle. Six nodes with an 832 MiB budget, 80 s after their
start, on a busy machine:

| JVM options | Resident MiB, median | CPU, % of a core | Replica thread | Collector | JIT |
|---|---|---|---|---|---|
| ZGC | 157 | 2.9 | 1.5 | 0.4 | 0.9 |
| G1 | 136 | 1.8 | 1.4 | 0.1 | 0.2 |
| Serial | 134 | 2.4 | 1.5 | 0 | 0.8 |
| Serial, C1 only | 103 | 2.1 | 2.0 | 0 | 0 |

The JIT column depends on what happened to be compiled in those 10 s. G1 also cut the replica thread's CPU time by a fifth at 160,000
messages/s, so all nodes use it. A large node adds huge pages and a pre-touched heap.

The replica thread's profile was flat, so the guess was that its cost is the number of wake-ups: 100 polls a second, besides
heartbeats. An idle replica now wakes only for heartbeats. That gained less than expected. With 72 nodes on a quiet machine, 50 s after
their start, the thread uses 1.2% and the node 1.7%, so the target is missed. The two measurements differ in age and load, and the gain
by itself is not established. What remains is 20 heartbeats a second in code that runs too rarely to be compiled soon. A longer idle
heartbeat interval would reduce it, but followers' clocks reach the leader in those responses, so timers would be later. It was not tried.

24 groups start in 7.3 s without class data sharing. [startup.md](startup.md) has the AOT cache.

## Spreading leaders

| Option | Verdict |
|---|---|
| The controller assigns leaders | Needs every group's state, and stops with the controller |
| A shorter election timeout for one node | Delays the failover from that node, and restores nothing after a restart |
| Each leader computes a preferred node from the topology, and hands over | Chosen |

A greedy choice in group order leaves hosts at most one leader apart in every layout of `cluster init` with 3 to 59 hosts and 1 to 333
groups, so no matching algorithm is needed. Layouts that replacements have changed may be less even. Without a pin, the balancer would undo
an operator's transfer after 10 s. The command therefore repeats its request to the new leader, which then keeps its term.

## Leases across elections

Each new leader restarted every lease, and a crashed consumer's queues once stayed idle for 10.6 s. Replicating renewals would put two
commands a second for each member into the log. Removing a member when its connection closes is unsafe, since its handlers may still run.

The leader now replicates the absence of renewals. It *suspends* a member whose connection has closed, or that has not contacted it 1 s
after its election, and no leader renews that lease before a command has resumed the member. Each replica counts the lease from when it
applied the suspension, so no clock is compared with another. A silent crash still has its lease restarted by the first election.
Unit tests and 150 simulator seeds cover this; the 10.6 s case was not repeated on real processes.

## Metadata

Deltas existed, but reading the code at 333 groups or 7,200 topics showed four costs on the replica thread. They were removed before the
first large run, so their gains were not measured.

| Cost | Change |
|---|---|
| One delta encoded for each group, and one image for each new client | Both are cached |
| Each topic creation counted all queue ranges | The counts carry over from the previous allocation |
| The growth driver visited all ranges at each version | Skipped while nothing moves. The first attempt overlooked that a delta lists splits separately; `GrowthTest` caught it |
| Without a controller, each leader retried every 50 ms | 500 ms after 60 failures |

A client ends up connected to nearly every node, since it guesses leaders and probes all replicas of a silent group. Unused connections
are not closed.

## 24 groups

| Run | Result | Cause |
|---|---|---|
| Rehearsal on one group | 48,062 timers up to 27 s late | The consumers fell behind, and the generator was 238 ms behind its schedule at p99. Its ZGC heap could grow from 4 GiB, and page faults are slow on these machines. With G1 and huge pages, three generators went from 226,000 to 376,000 messages/s |
| First | No violation; 10,137 timeouts during the preload | 48 clients had 16,384 unanswered sends each, which collected at the slowest group |
| Second | No violation and no failed send | That window is now divided among the shards. The build was also 35 minutes newer, so the preload's rise from 1.3 to 3.6 million timers/s is not this change's alone |

Both runs miss the latency limit before any fault, with a p99 of 73 to 85 ms. One group at the same rate per group, from one generator,
had 19 to 47 ms in its calm seconds. With 24 groups, each connection carries a 24th of a client's traffic, so batches hold about one
message. A leader received 45,000 and sent 64,000 TCP segments a second for 29,200 messages, and a follower 22,000 and 42,000. On a
generator, the tunnel processes used 1.6 cores. Delaying sends and deliveries by some milliseconds would fill packets, at a cost to
every real network's latency. It was not tried, so the packet rate is the likely cause, and not a proven one.

The three saturation runs at 24 groups differ by 43%. The first used the build of the smaller clusters, and the others the newer one.
The slowest was the third run on its cluster, with a lower median and a four times higher p99, which suggests one slow group holding
the closed loop's callers. The cause was not established.

## Open: hot queues at saturation

Saturated runs with one group, and two trial runs with three, had timers 5 to 15 s late while the delivery p99 was 1 to 3 s. Every example
that was read came from the hottest topic. The likely cause is that a stream without credit serves its queues round-robin, so the backlog
collects in the busiest ones. Serving the oldest log position first would spread the lateness. P4 covers only consumers that keep up,
and this was not changed.
