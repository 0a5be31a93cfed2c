# Inspection and repair

## Problem

An order can stop in four places: behind an open transaction, in a timer, behind a failing handler, or in a lagging group. Only the
first was visible, and a subscription could be neither moved nor deleted. The tools must work with 30,000 queues and millions of
timers, and add nothing to the send and delivery paths.

## Decisions

The rejected options were reasoned about, not built. [dead-letters.md](dead-letters.md) revises the offset by time and the redelivery.

| Question | Chosen | Rejected |
|---|---|---|
| Search by order key | Scan the index of the key's queue, whose entries already have 32 bits of the key hash. RocketMQ's other keys have [their own index](key-index.md) | A key index costs a random write for every message, and needs its own recovery |
| Offset by time | The visibility timeline gives a lower bound, a binary search finds it in the index, and records are read from there | A binary search on record times skips messages, because a late commit has an old send time |
| Lookup by id | Read the header unverified, and use it only to direct a search for the position | A verified read reports a mistyped id as corruption, and starts a repair |
| Paging | Cursors, and a merge in the client | Sessions in the broker need expiry, and end with the leader |
| Cancelled timers | List them with their state | Omitting them needs an unbounded set, because a cancellation follows its timer in the bucket |
| Blocked keys | Consumers report them to the leader, only while they have any | The broker sees a stalled watermark, but neither the key nor the error |
| Reset | The client resolves offsets, and the command carries only those | "Latest" resolved during apply skips further messages when the request is retried |
| Dead-lettering with a running consumer | The response to its next report tells it to skip | A new epoch redelivers everything beyond the 1,024th acknowledged range |
| Redelivery | Remove the original's acknowledgement | A copy in the original topic reaches every group. It remains as `--republish`, for expired originals |

Two defects were found by reasoning, before the first run. A deposed leader that had missed a reset could tell a consumer to skip a
replayed message, so reports carry the grant's epoch. A redelivery streamed every acknowledged message after the original, so the
consumer now repositions its stream past a long acknowledged range.

## Wrong guesses

- A test expected that deleting the only subscription lifts the backlog quota. It does not: without a subscription, every retained
  message counts. The troubleshooting page says so.
- Saved forms of input files were expected to be misread. Of 109 variants of a configuration, a workload, a hosts file and JSON
  Lines, none was misread and none crashed. Three refusals did not name the cause well: a non-breaking space in a configuration,
  lines that end with CR alone, and `NaN`.

## Measurements

One run each through `bin/pomelo`, against three local nodes. The 32-core machine was busy with other builds and tests, so these are
upper bounds. Times include the JVM's start. A line is about 60 bytes.

| Command | Time |
|---|---|
| `--version` | 1.0 s |
| `topic create`, with 8 and with 30,000 queues | 1.8 s, 1.9 s |
| `produce`, 1 line and 10,000 lines | 2.1 s, 2.4 s |
| `produce`, 2 million lines, 8 queues (two runs) and 30,000 queues | 4.8 s, 6.6 s, 6.4 s |
| `consume --output json`, 2 million messages, 8 queues, with and without a group | 7.0 s, 5.9 s |
| The same, 30,000 queues: 1 million with a group, 2 million without | 7.7 s, 7.2 s |
| `consumer-group describe`, 30,000 queues | 1.8 s |
| `consumer-group reset`, 30,000 queues, `--to-earliest` and `--to-time` | 1.7 s, 3.3 s |
| `message find --key` and `message get`, 6 million messages | 1.4 s, 1.3 s |
| `message find --topic`, 30,000 queues | 3.0 s |
| `produce`, 10 million delayed lines | 18.4 s |
| `timer count`, `timer list` and `timer list --key`, with those timers | 1.3 s, 1.7 s, 1.9 s |

At 20,000 sends a second for 4 s, the 99th percentile of acknowledgements was 6.1 ms before, 5.1 ms during and 5.9 ms after a loop
of key searches through the 10 million timers. An earlier 1 s trial with 100,000 timers, beside three other clusters, had 28, 172
and 12 ms; the cause of that outlier was not established. 60 million timers were not measured.

The worst gap is the fixed cost of over a second for each command. A class data archive, trained on `--help`, gave no gain that
three alternating runs could show: `topic list` took 1.1 to 2.1 s without it and 1.3 to 1.6 s with it. It also printed errors about
`--add-opens`, so it was dropped. [startup.md](startup.md) describes the fix.
