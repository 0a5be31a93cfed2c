# The cost of a large move

## Problem

`benchmarks/growth add-group` moves two shards of about 10,000 queues each, in 300 topics with four consumer groups. It paused deliveries for 7 s at 14,600/s. At 58,400/s it paused them
for 12 s, with late timers and up to 407,000 failed sends ([runs](runs-0.4.md#moves)). [shard-moves.md](shard-moves.md) has the protocol.

**Rule.** What a layout change costs on a replica thread or an event loop is linear in the queues of the changed topics.

## Causes

They were found with Flight Recorder in all nodes and the generator, at 4,000/s with all queues and 600,000 timers, on five busy cores. Figures in this table are from those runs.

| Cause | Evidence | Change | Test |
|---|---|---|---|
| For each changed topic, a consumer scanned all its queues | 1,380 of the event loops' 1,891 samples. A loop blocked for over 3 s, so leases expired, and deliveries stopped for 48 s | It looks up the ids of the changed ranges. With the next two changes, the longest delivery was 10.5 s, and no lease expired | `MoveCostScenarioTest` counts calls: 8.9 times as many for four times the topics, and now 2.7 |
| The target summed all reservations for each new subscription | 11 of the activation's 39 samples | One sum for each command | The same: 10.7 times as many, and now under 5 |
| A member reported 256 leases at a time | By reading: 10 round trips for 2,500 queues | All requests are in flight together | `memberReportsAllMovedQueuesInOneRoundTrip` |
| Both sources froze at once | The second shard waited for the first activation: 3.4 s from its freeze to its own, or a timeout and a second freeze | `HandoverPacer` | `MoveServiceTest#targetLetsOneShardFreezeAtATime` |
| Each page began with the backlog | By reading: the target copied all traffic that arrived during the timers' copy, and the timers got the rest of each page | The older timers come first | `#backlogIsNotCopiedBeforeTheOlderTimers` |
| The source answered the decision after giving its queues up | 170 to 360 ms before the activation could begin | It flushes the answer first | `#decisionIsSentBeforeTheSourceGivesItsQueuesUp` |
| A producer opened its session after the handover | By reading: a connection and a commit, behind the target's longest commands | It does so during the freeze | `producerOpensItsSessionInTheTargetDuringTheFreeze` |

Smaller changes have no test of their cost: checkpoints encode hidden and given-up queues in the background, `LayoutDifference` skips unchanged queues, and [patches](shard-placement.md) replace whole topics.
No change was timed alone on an idle machine.

## Results

32 cores of an AMD EPYC, two for each node, and one disk. Each row is one run, and the old version was not run alternately. The runs at 58,400/s had 2 to 7% steal time, and wrote 435 to 543 MiB/s,
which is about that disk's sustained rate. All but the first had a shorter preload, warm-up and duration. No native send failed, and no native run had a violation.

| Changes | Rate | History | Rebalance | Longest send | Longest delivery | Acknowledgement p99; worst window |
|---|---|---|---|---|---|---|
| All but the last two, 7 GiB of disk | 58,400/s | 1,024 MiB | 29 s | 2.9 s | 2.9 s | 1,011; 2,263 ms |
| The same, 14 GiB, with stock clients | 58,400/s | 1,024 MiB | 41 s | 1.5 s | 1.5 s | 657; 1,039 ms |
| The same, 7 GiB, with stock clients | 14,600/s | 1,024 MiB | 16 s | 2.0 s | 2.1 s | 363; 1,434 ms |
| All, and the package's AOT cache, 14 GiB | 58,400/s | 200 MiB | 31 s | 2.1 s | 2.1 s | 637; 1,503 ms |
| The same | 58,400/s | 2,000 MiB | 29 s | 1.5 s | 1.5 s | 617; 953 ms |
| The same | 14,600/s | 1,024 MiB | 9.7 s | 0.95 s | 1.02 s | 247; 522 ms |

The new group carries its share within 60 s, whatever the history. These runs missed the limits of 1 s for a key and 40 ms for the p99; see [smaller units](#smaller-units).
The first row's 2.9 s came a minute after the move; the move's own p99 peaked at 2.1 s. That run compacted 33 times and used 6.5 of its 7 GiB, so the disk is the probable cause, also of the old runs' last windows.

| Stock client, 500/s | Longest send | Longest delivery | Violations |
|---|---|---|---|
| gRPC | 1.9 and 1.8 s | 1.7 and 1.8 s | None |
| Remoting | 1.9 and 2.1 s | 32.5 and 15.2 s | 226 and 23 late timers |

Neither had a failed send. A Remoting consumer finds a split queue's child only at its next route query, every 30 s ([bug](bugs/remoting-timers-late-after-rebalance.md)).

## Where the time goes

From the fourth and fifth rows, with two moves each. A group has three replicas, so the table gives the range of all nodes instead of percentiles.

| Phase | Time | Who waits | For what | Least time |
|---|---|---|---|---|
| Plan, and split one queue of each topic | 1.7 to 2.5 s | All sends, for 0.6 to 0.8 s | The sources rebuild the slots of 300 topics in one command, and each client its routes | Three commits, 30 ms |
| Copy 800,000 timers from each source | 23 to 25 s | Nobody | One page in flight, and pauses for the target's backlog. It takes 4 to 10 s at a quarter of the rate | Not counted: the copied bytes were not recorded |
| Freeze, until the source applies the decision | 0.2 to 0.6 s | The shard's sends; the source's firing and decisions | The last backlog, and the export and check of 40,000 leases | Four commits, 40 ms |
| The source gives 10,000 queues up | 163 to 270 ms | All its traffic | Computing | About 10 ms, at 1 µs a queue |
| The target activates them, at the same time | 245 to 398 ms | All its traffic | Computing | About 50 ms, at 1 µs for each queue and lease |
| Until the p99 has recovered | Up to 1.1 s more | The shard's keys | Not measured. The target has never run its produce and delivery code, and the generator's 116 clients share three event loops | Two commits, 20 ms |

The three replicas of a group finish a step within 0.25 s of each other, so there is no long tail. The commands run once in a node's life, mostly interpreted, at 20 to 40 µs a queue,
and their profile is now flat.

## Smaller units

A second profile was flat again: cold code, in proportion to the queues. So a plan now divides what moves into shards of at least 2,000 queues (`HandoverUnits`).
A cut prefers the hash at which most topics have a boundary. It splits a queue of every other topic, so a unit has at least four queues for each topic.

| Change | Reason | Evidence |
|---|---|---|
| Units | The freeze and the activation are linear in the queues | The table below |
| A member's queues are spread over the hashes, and a departure rebalances only beyond an eighth | Members owned adjacent queues, so a unit came from one member, and the others then gave it theirs | `moveOfAPartRevokesNoQueueThatStaysAndRepeatsNoJoin`: 669 released queues for 2,000 moved ones without the spreading, and under 100 with it |
| No join for new queues of a topic that the group already had | Each join returned the member's whole assignment | 145 of the 1,133 samples of the target's commands |
| A plan that splits no queue keeps the slots; clients skip unchanged groups, and do not encode used topics again | Each move repeats these costs | Profiles only |
| A target admits 8 MiB beyond its windows after an activation | An idle group's commit window is 256 KiB | The admission stage had a p99 of 250 ms in the second row |
| The pause between handovers is 1 ms for two queues, instead of five | The first two handovers followed each other within 0.6 s, and had the worst seconds | The second row |

`NODE_CPUS=2 HISTORY_MIB=200 DISK_BUDGET=14GiB SAMPLE_SECONDS=8 benchmarks/growth add-group --warm-up=15s --duration=65s` at 58,400/s, on 32 cores of an AMD EPYC, one run each, in this order on one machine.
No send failed, and no run had a violation. The longest times come from histograms that round up by as much as 6%.

| Version | Handovers | Steal | Rebalance | Longest send and delivery | Acknowledgement p99; worst window | Source; target, for each handover |
|---|---|---|---|---|---|---|
| Before | 2 of about 10,000 queues | 0.9% | 34 s | 2.10 s | 545; 1,577 ms | 148 to 286; 219 to 395 ms |
| The first four changes | 8 of 2,414 | 0.1% | 25 s | 1.05 s | 282; 442 ms | 56 to 260; 64 to 192 ms |
| The same, with smaller units | 14 of 1,200 to 1,500 | 3.9% | 36 s | 1.02 s | 401; 517 ms | 43 to 244; 51 to 179 ms |
| All changes, later, on another machine, with exact maxima | 8 of 2,112 to 2,414 | 0.0% | 30 s | 0.71 and 1.08 s | 234; 434 ms | 52 to 257; 56 to 199 ms |

Halving the unit again gained nothing: a warm handover takes about 45 ms for its 300 topics alone, and the first one of a node two or three times as long as the later ones.
A limit of 2,500 queues also raised the image of 334 groups to 137,078 bytes, so a unit may have up to 4,000.
In the last row the admission stage's p99 was 100 ms. No change was timed alone. **A key's deliveries still pause just over 1 s, and the p99 is far above 40 ms.** Even the seconds without a move had p99s of 10 to 200 ms on that disk.

The costs are more shards and ranges, up to one more queue for each unit in a topic with an unusual queue count, and one scan of the source's timer events for each unit.

## Wrong guesses

- The target's file creation and syncs after the activation. The pause reproduced on tmpfs, and was in the clients.
- The history copy. Ten times the history changed nothing.

## Not built

| Option | Why not yet |
|---|---|
| Firing and decisions outside the frozen shard | With units they wait for 0.1 to 0.4 s, and the handover then blocks the same thread anyway. Firing would have to skip timers inside a bucket |
| A move in the training of the AOT cache | It would shorten the first handover, but needs a second group in the package's build |
| Activation in several commands | The p99 needs it, since any command over 40 ms delays all traffic. Transactions need all topics of a key to change owner at once, so only the subscriptions can be deferred |
