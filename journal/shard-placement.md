# Placement of shards

## Problem

Release 0.3.0 gave each group one equal, contiguous range of hashes. That was free while no data moved. With whole-shard moves, a 25th
group would make a quarter to a half of all keys move. It also ignored load: two busy one-queue topics stayed on one group.

**Invariants.** Each queue range names one shard, whose owner is the range's group. A key has the same group in all aligned co-located topics
in every metadata version. Only the source's log decides a handover; the controller publishes it, and never removes a move that the source could still decide.

## Metadata

| Question | Chosen | Rejected |
|---|---|---|
| Shards of small topics | Their ranges name a co-located shard of their group until a plan detaches them | A shard for each: 20,000 entries, sent with every topic creation, and a new broker name for each in stock clients' routes |
| A decided move in a copy | A view with the same version, which later updates keep. Nodes serve the published state and the ids of the decisions | Serving the view: two contents for one version, and a later delta would put a topic back into the source |
| A topic created during a move | The move gains mappings | Cancelling: regular topic creation would starve moves |
| A split during a move | It cancels the move and waits for its end | Amending the move: the target would have to split a half-imported queue |
| Sending a change | A `LayoutPatch`: the difference to one of the last four versions that the node has served, which applies to that version only | Whole topics, with the shards and the topology: 139,595 bytes for one move at 333 groups and 10 topics. `LayoutChange` selects by opened version, and so misses the kept half of a split. A version in each range would enlarge every image, and the equality of ranges is used throughout. A first patch without the groups still had 40,272 bytes, because a handover changes a group's hash range in the topology |

The first child keeps its id, so a split range becomes up to two ranges for each split queue. The queues that are *not* split were the trap: a
part of an equal division is not an equal division, because of rounding, and one hash in 2^32 would have changed its queue. The edges of the lower
convex hull of the boundaries are exact, and there are O(log n): under 24 for up to 3,000 queues.

## Planning

The planner moves load from the busiest to the idlest group until all are within 10% of the mean.

| Option | Result |
|---|---|
| Exact balance | The n-th group takes a part from each of n - 1 groups: 300 shards at 25 groups, and that many queues in each co-located topic |
| Parts of at least an eighth of the mean (chosen) | Under 150 shards after growing from 1 to 25 groups one at a time. Each step moves 0.89 to 1.25 times its share of the keys |
| Fixed slots | A queue for each topic and slot; see shards.md |

A part that moves is then divided into [units](move-cost.md) of at least 2,000 queues, so a group with 30,000 queues can have 15 shards.

A whole shard is preferred to a cut within 25% of the wanted load. A cut shifts by up to 3% of the mean to the hash where most topics already have a
queue boundary, so default topics often keep their count. Adjacent shards that stay in one group need no queue boundary between them, so a
one-queue topic in a cluster that has shrunk to one group has one queue. Shards are never merged, because stock clients know them by name.

Two hot keys in one group can be a local optimum, since moving either overloads the receiver. A second run allows that, lets the receiver shed
other keys, and wins if its maximum is lower. In 60 Zipf distributions on four groups (exponents 0.8 to 1.5, 30 to 100,000 keys, planned from 8,192
samples), the busiest group had at most 1.2 times the mean, or 1.05 times its hottest key where that alone was more.

The log holds the plan, not the load, so a later release can change the planner without a format version.

## Measuring load

Each replica samples visible messages at random distances into a ring of 8,192, and adapts the distance once a second to about 256 samples. Other
messages cost a decrement and a branch. Counters for each queue were rejected: they cannot locate load inside a queue, which a cut needs, and name no keys.
Samples from before a shard's arrival are dropped, or a second rebalance would see that shard as idle.

Disk use comes from the size curves that early expiry keeps above half of the capacity, which is also where the planner starts to weigh it. A group reports up to 1,024
samples at equal distances in its queues' bytes, since a size for each of 30,000 queues in 333 groups would be 10 million entries. The first design attributed a group's
disk use to its keys by their byte rates, so a group that was full of an idle topic gave away busy keys.

## Interactions

| Meets | Behavior | Test |
|---|---|---|
| A failover of the controller | Plans, planned owners and moves are replicated; reports are repeated | `ReassignmentTest`, with restarts; `--growth` seeds |
| A topic's creation or deletion | The mappings change | `ReassignmentTest` |
| A split | Cancels an undecided move | `ReassignmentTest` |
| `remove-group` of the target, `--cancel` of the source | Cancel, unless decided | `ReassignmentTest` |
| A restore or promotion | The generation's first change cancels undecided moves; an active target wins over a restored source | `RecoveryTest` |
| A lost group | Its shards get new, empty queues; a move's other group keeps the shard | `RecoveryTest` |
| A full disk or memory budget | Reservation first; the plan waits and names the limit | `MemoryScenarioTest` |
| Mixed versions | No shards before version 4 everywhere; an unfinished rebalance of 0.3.0 continues as a plan | `ReassignmentTest` |
| Stored seals | No split of that topic, and no plan or move | `ReassignmentTest` |
| A controller outage | Clients apply the source's decision | `GrowthScenarioTest` |

A producer stops taking batches for the source until those in flight are answered, which is one round trip for the keys that stay. Letting them
continue would need a second, held-back queue for each group; it was not built.

## What failed

- Topics became co-located when the plan was applied. Shrinking to one group then split each one-queue topic at the boundary of the moving shard.
  They now become co-located after the moves.
- The leader of a removed group accepted a batch from a producer with old metadata, and could never commit it. It now refuses `PRODUCE`.

## Remaining work, in order

1. The sampler's cost is not timed. Pending timers are spread evenly over a group's hashes, whatever their keys.
2. The console's topic page has no test with rates.
3. The names of `protocol.growth` and of the command line's `Growth*` classes are unchanged.
