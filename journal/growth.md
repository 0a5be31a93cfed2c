# Growth

## Problem

The nodes and each topic's queues were fixed at creation. Queues must split, and move between groups, under load, without copying
log data, failing a send or reordering a key. [The guide](../docs/operators/growth.md) describes the result.

## Options

Only the chosen options were built. The others were rejected by argument.

| Question | Option | Result |
|---|---|---|
| Closing a queue before its successor opens | Two controller commands: seal, then open | Rejected: losing the controller between them stops the sends |
| | The successor polls the predecessor | Rejected: a waiting send blocks the rest of its session |
| | One command, published to the source group first | Chosen. If the source lacks a majority at that moment, other metadata changes are refused until it returns |
| Placement | Move the least: a part of every group's range | Rejected: the range count grows with the square of the group count |
| | Equal, contiguous ranges | Chosen. It moves more queues, but a move copies no data |
| Metadata updates | Resend each changed topic | Rejected: the size grows with the group count |
| | Send the changed ranges | Chosen. At 333 groups of 30,000 queues in 10 topics, a move takes under 1,000 bytes and the image under 128 KiB |
| Order across a seal | Start the successor when the predecessor is finished | Rejected: one failing key blocks all keys of the queue |
| | Replicate per-key blocks in the successor's group | Rejected: more replicated state, and traffic between groups |
| | The consumer asks the predecessor for its unfinished keys, and defers only those | Chosen. Beyond 16,384 unacknowledged messages or 1,024 acknowledged ranges, the whole successor waits |
| Pending timers | Move them | Rejected: it copies data and invalidates handles |
| | The predecessor fires them | Chosen. They are not ordered against the successor's, and a removal waits for the last one |
| Knowing that a queue has no timers | A counter per queue | Rejected: every timer would pay for it |
| | The leader scans the timers | Chosen |

## Simulation

`bin/simulate --growth` passed seeds 0 to 2199, on two commits, after these fixes:

| Seeds | Cause |
|---|---|
| 15 | The simulator sent a plan to a removed node |
| 16 | A crash left a new controller replica's directory incomplete. A marker file now completes its creation |
| 828, 942 | An added group starts at metadata version 1. With the controller down, it told a new client that no topic exists. It now serves no metadata that lacks the group itself |

Seven defects were injected, one at a time. The random runs missed three of them, each of which fails one test in
`GrowthScenarioTest`. Two of those tests were written for that reason.

| Defect | Failed seeds of 40 |
|---|---|
| The consumer ignores predecessors | 32 |
| Keys that a transaction holds count as finished | 26 |
| A queue is removed despite its timers | 34 |
| A late commit does not extend the handover | 8 |
| A move is published before the source has applied it | 0 |
| The producer switches with a send unanswered | 0 |
| A new group does not inherit subscriptions | 0 |

## Measurements

Single runs of real processes on a busy machine (load average 26 to 45 on 32 cores). Nothing was measured on a quiet one.

| Run | Result |
|---|---|
| `bench chaos growth`, 3,000/s, 8 faults | 357,511 sends acknowledged and no violation. 7,136 sends failed, all in the step that restarts the producers. After `add-group`, sends resumed in 514 ms and deliveries in 635 ms |
| `flash-sale`, 30,000 queues, 10,000/s, `add-group` | No failed send and no violation. Sends resumed in 1.9 s and deliveries in 2.5 s, on newly started JVMs |
| The same, beside a second cluster | **Failed**, with 176 violations, apparently all late timers (up to 6.7 s). The leader stepped down twice for a stalled disk, and sends paused for 7 to 10 s. None failed |

A profile of the second run showed 16 consumers spending 1.3 s of CPU time on a search for removed queues at each seal. They now
search only after a removal. The gain was not measured.

## Not tested

- `add-group` on separate machines. The generated configuration is tested, and the registration is the code that local clusters use.
- A rebalance of 333 groups, except in the controller's unit tests.
- Removing a controller member under `bench chaos`. The simulator and `GrowthCommandTest` do it.
