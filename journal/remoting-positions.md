# The position of a Remoting consumer

This is a design. None of it is built, except the clock-based offset bases of [remoting-growth.md](remoting-growth.md).

## Problem

`OffsetTracker` infers from the order of one connection's requests whether an offset is a start, a seek, a replay or a stale report. Its state is 18 fields of
`ClientPositions.Position`, four `ClientOffsets` states and five timeouts. A reconnection, a pull at a follower, or a reset through another node loses it.

**Invariant.** An acknowledged message is served again only after a log command has made its key's later messages unacknowledged. Whether a commit counts
is decided in apply, from replicated state and from facts that the request itself states.

## What the clients do (5.5.1's source)

| Fact | Where | Consequence |
|---|---|---|
| Offset queries and commits have no client id; a range query has no group either | `RemoteBrokerOffsetStore`, `MQClientAPIImpl` | The connection must supply the identity. That is the only state that may stay on it |
| A push consumer drops its buffer at `PULL_OFFSET_MOVED`, and then queries again | `DefaultMQPushConsumerImpl.pullMessage` | Its query confirms a reset |
| It takes an empty response's offset only with an empty buffer | `correctTagsOffset` | Omitted messages need a short long poll |
| `seek` sends `minOffset`, then `maxOffset`, refuses an offset outside them, and clears its buffer | `DefaultLitePullConsumerImpl.seek` | The node sees a seek only as a pull that continues no response. A base for each reset would make it fail |
| A lite-pull report (request 307) has each queue's commit offset and buffer. That of `DefaultMQPullConsumer` has neither | `consumerRunningInfo` | A report can decide what the pause of a replay guesses today. It needs a group's name, so it cannot classify a range query before the first heartbeat |

## Replicated state, for each subscription and queue

| Field | Written |
|---|---|
| `watermark`, `ranges` | As today. A commit keeps the ranges above it |
| `skips`: offsets that an operator has dead-lettered | By `dead-letter add`. Removed below the watermark and by a reset |
| `change`: number, cause (reset, skip, restore) and log time | By each such command. It replaces `resetQueueIds` |
| `clients`, at most 4: id, confirmed change number, sequence, and stale range | When a client confirms. It replaces `ResetConfirmations`, `Replaying` and the 5-minute exception |

Splits and moves copy all four. Each stream that feeds a `PullCache` also carries the change number, so any node knows of a change without a refused commit.
A node may cache all of this, but a cache miss asks the leader.

## Transitions

A client is *current* if it has confirmed the latest change, *behind* if not, and *replaying* while it has a stale range.

| State | Event | Command | Response | Next |
|---|---|---|---|---|
| Any | Offset query of a push consumer | Confirm | The watermark | Current |
| Any | Offset query of another client | None: it may be a monitor | The watermark | Same |
| Current | Push pull | None | Messages without `ranges` and `skips` | Current |
| Current | Other pull that overlaps `ranges` | Drop the ranges, before the response | Messages without `skips` | Current |
| Current | Commit | Raise; or set, for a pull consumer | | Current |
| Behind | Commit | None | | Behind |
| Behind | Push pull | None | `PULL_OFFSET_MOVED` | Behind |
| Behind, by a reset | Other pull, at the watermark | Confirm, with the stale range from the client's report | Messages | Replaying |
| Behind, by a reset | Lite pull below the watermark, whose report shows an empty buffer, after a range query that is later than the change | Confirm, as a seek | Messages | Current |
| Behind | Any other pull | None | `PULL_OFFSET_MOVED` | Behind |
| Replaying | Commit outside the stale range | Set | | Current |
| Replaying | Commit inside it | Set, if a report shows that the replayed messages have left the buffer | | Current, or same |
| Any | A tool's commit | A reset of that queue | | Behind |

A third seek in a row to one offset still yields to the reset, so the client entry counts them. "Later than the change" compares log positions: the range query
is answered by the leader, and its position is the one fact that the connection keeps. Losing it lets the reset prevail, as today.

## The bugs

| Bug | Row or change that removes it |
|---|---|
| remoting-after-native-leaves-gap, remoting-seek-omits-acknowledged-ranges | Ranges survive commits, and a pull consumer drops them in the log first. Keeping them without that drop caused remoting-after-native-replays-part-of-key |
| remoting-dead-letter-add-leaves-queue-blocked | `skips`. An explicit seek to a dead letter then omits it, which changes `runningLitePullConsumerSkipsADeadLetterAboveItsOffset`, unless a confirmed seek bypasses `skips` |
| remoting-earlier-reset-undoes-seek | The change's cause and position are known on every node |
| remoting-lite-pull-commit-ignored-after-replay | The report. Untested guess: polled but uncommitted messages have left the buffer too, so a stale report could still pass. Try it against `litePullConsumerKeepsAResetUntilItHasPolledTheReplay` first |
| remoting-pull-consumer-commit-rewinds-to-zero | No time window |
| outside-remoting-vip-channel-fails | The second connection is identified by a report, which lacks the client id in the request's direction; match it by the start timestamp and host |
| remoting-recreated-topic-skipped | Give every new topic the base of its creation time, in its metadata. That deletes the table of names, but gives all topics large offsets, so it needs the next row first |
| remoting-offset-range-below-base-omits-messages | Ask each declared pull consumer for its class. Before a heartbeat the request names no group, so this stays open then |
| The starts (remoting-new-group-skips-without-first-heartbeat, the broadcast cases) | Not positions of a subscription. They need the client's start time, and stay in `FirstOffsets` and `BroadcastStarts` |

## Steps, each whole

1. Put consumers into `simulation.stock`, with the three clients' rules above and a checker for the invariant. That needs `OffsetService` and `PullService` without `RemotingRequest`.
2. `skips`, ranges that survive commits, and the logged drop. Delete `queriedProgress`, `awaitsProgress` and `continueSkipping`.
3. `change` and `clients`, with the table as a pure class in apply. Delete `ClientOffsets`, `recordSeek`, `confirmSeek` and `pauseReplay`. Below format version 4, apply keeps the old rules.
4. The VIP channel, then the bases.
