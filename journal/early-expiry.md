# Early expiry and min-retention

## Problem

Early expiry took the oldest acknowledged messages of all topics, and counted the log's length as data. On three processes of 0.3.0,
[500 MiB in one topic erased all 5,000 messages of another](bugs/retention-busy-topic-erases-other-history.md), and
[padding expired 12,551 of 50,000](bugs/retention-padding-expires-history.md). Nothing reported either.

## Invariants

1. No message expires before its topic's `min-retention`. `ExpiryScan.raisePosition` caps every cutoff, and apply skips a topic that was altered since the scan.
2. Early expiry leaves each topic at least the floor of `HistoryPolicy`, by estimate.

| It meets | Result | Test |
|---|---|---|
| A failover or a restart | Followers keep size curves too. A leader without limits expires nothing early | `HistoryProtectionTest` |
| A full disk | The topic with `min-retention` is refused at its quota, and others continue | `HistoryProtectionTest` |
| `retention-size`, or the `drop` policy | `min-retention` wins, and sends are refused | `HistoryProtectionTest`, `QuotaPolicyTest` |
| A rebuild | The setting is in the checkpoint's metadata | `HistoryProtectionTest` |
| A split, a move or a reset | The cap applies to every queue, also in a draining group | The simulator's operator and `BrokerAudit` |
| An open transaction or a pending timer | Its record is live; its age counts from its visibility | None of its own |
| A topic's deletion | It deletes the messages | None of its own |
| A restore or a promotion | The setting is restored with the metadata | None |
| A mixed-version cluster | The controller refuses the setting until every group reports format version 4 | `ControllerTest` |
| A client of 0.3.0 | It ignores the flag and the suffix of the metadata, and its changes keep the setting | `MinRetentionEncodingTest`, `ControllerTest` |

## Options

Costs are computed, not measured.

| Question | Option | Result |
|---|---|---|
| A history's size | `QueueMeter`, which is exact | Rejected: each expiry moves every queue's start, so each pass would read 30,000 indexes |
| | Message count times mean size | Rejected: it would delete by a wrong size when sizes change |
| | One curve for each topic | Rejected: a stalled queue's expired position differs from the others' |
| | A curve for each queue, read once and then sampled from counters | Chosen |
| Whose history | Strictly the largest | Rejected: equal topics would alternate, and compaction would copy all of them |
| | Half of an equal share for each topic | Rejected: idle topics lower the share |
| | A floor, with a tolerance below the largest | Chosen: equal topics still free a log prefix without a copy |
| Dead space | Compact all of it first | Rejected: a log that is 90% live would be copied whole, forever, to gain a tenth |
| | Expire nothing while live bytes are below 50% of the capacity | Chosen: a log that is over about 70% live needs no copy |
| Storing the setting | A topic attribute | Rejected: not atomic with the creation, and each change copies the whole table |
| | A field of `TopicConfig`, sent in a suffix | Chosen |
| A `min-retention` that does not fit | `DISK_FULL` | Rejected: one topic would stop all |
| | The topic's quota | Chosen |

An unacknowledged burst counts as its topic's history while it is under 5 s old. Otherwise the space that it takes would be charged to the other topics.

The health cause leaves the cluster healthy. Early expiry is the steady state of a busy cluster, and `health --wait` must end between restarts.

## Cost

On a full disk with unequal topics, compaction now copies the smaller histories, which 0.3.0 deleted. Each such record is written at least once more, and a
`ReclaimSearch` reads the index of all compacted files. The effect on throughput was not measured. Two tests that expected no compaction,
`shortTimersCauseNoCompaction` and `backlogThatIsBeingConsumedIsNotCopied`, relied on that deletion; their small topics now have a retention of 100 ms.
`LostWriteTest` relied on padding that expires steadily to reach a recycled segment, and now sends until it is in one.

Each replica reads its indexes once when its disk becomes half full, and after a restart. A leader that has not finished expires nothing early, and slows sends if the disk fills meanwhile.

## One owner

`broker.retention` has `measurement`, `policy`, and three packages that execute: `space`, `expiry` and `compaction`. `DiskPolicy` is several functions under one
table, and not one function that returns a record, because each send evaluates it and must allocate nothing.
