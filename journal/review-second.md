# Second review

The first reviews found lost messages, so a model that wrote none of this code read their fixes, the later speed changes, and the parts
that no review had read. A candidate counts as confirmed only if a test showed it.

## Pass at 4f4234b

| Area | Read |
|---|---|
| Earlier fixes | `BEGIN_LEAVE` at both ends, `SubscriptionHorizon`, `LatestStarts`, `SubscriptionMerger`, late witnesses, dead letters of retries, interrupted calls |
| Speed changes | Delivery during apply, paced rounds, `NetworkIoHandler` with `RequestQueue`, the hedged fetch and its callers |
| Compaction | The service, throttle, planner, pass, copy, store and reader, and the three reference scans. Not the file encoding or its repair |
| Admission | The whole package, and `ProducerService` |

It found no lost message.

| Candidate | Result | Test |
|---|---|---|
| A reader's cursor outlives a queue that a move has removed, and the queue's row is reused | Confirmed: delivery during apply sent it another topic's record. By reading, the RocketMQ adapter drops such an entry. The cursor is now removed | `ReaderStreamTest.cursorOfARemovedQueue...` |
| The late response to a hedged fetch selects the slow replica again | Confirmed: the next message was delayed again. Only the first response now selects | `ReplicaSelectorTest` |
| An unknown start at the earliest, then a start at the latest in the cut-off group | Confirmed, and not fixed; see below | `PartialSubscriptionScenarioTest.unknownStartAtTheEarliest...` |
| A record written during apply overtakes a cached or cold read of its queue | No case found: the cursor must be idle and at that offset, and all paths share one open frame | |
| An open frame stays unsent, or follows a reposition or the close | No case found: each record requests a turn, and both operations flush | |
| A connection's closure overtakes its requests of the same round | No case found: both go through one task list | |
| A waiting batch is overtaken within its session, or leaks window capacity | No case found: a flow is a FIFO, sequences are checked at admission and apply, and the scheduler ends with the leadership | |
| A paused copy installs a range that has gained a reference, or lost its log | No case found: references only disappear, and a failed read leaves the range unchanged | |
| A reference scan misses a held message when its pool releases pages | No case found: only an empty pool does so | |

Both fixed candidates failed their tests first.

## Not fixed

A consumer group starts at the earliest while one broker group is down. The others then go down, that one returns, and a member of the same
consumer group starts there with `startAtLatest()`. It receives messages 5 to 9, and then 0 to 9 once the groups meet. Nothing is lost and the
replay is in order, but the first deliveries are not. The cut-off group cannot tell this from a first start at the latest, so each remedy
harms that case, which needs only one outage. None was built then; [subscription-copies.md](subscription-copies.md#full-rounds) has the later fix.

| Option | Cost |
|---|---|
| Start at the earliest | Each new `startAtLatest()` during an outage of a whole group replays all retained messages |
| Wait for the other group | Such a consumer receives nothing from the healthy groups |
| Do not rewind | The first subscription loses messages 0 to 4 |

The other three open cases of [the broker's review](review-broker.md) were not run, and remain.

By reading: the throttle can postpone the one pass that follows a topic's deletion, which is then not repeated. That needs live records of 1% of the
capacity among dead ones of 64%, and the ordinary passes begin at 73%.

## Changed tests

| Test | Verdict |
|---|---|
| `OverloadScenarioTest`, timers | Weaker than its target, and replaced. After the crash it allowed the outage plus 5 s, and saw only timers that arrived within 5 s, so a timer that was due after the crash could not fail it. Elsewhere it checked only a p99. Five scenarios now require every acknowledged timer in each consumer group, within 5 s of its due time or the majority's return. They pass |
| `OverloadScenarioTest`, light client | It sent 100/s instead of 400/s, and was left out of the recovery check. Both are corrected, and no acknowledgement after the recovery may exceed 100 ms. Its limit under overload stays 300 ms, so the test does not show the target of 100 ms: the p99 is 200 ms with overloaded processors, 209 ms with a follower down, and 278 ms with overloaded disks |
| `OverloadScenarioTest`, recovery | Checked early enough, but after 5 s of overload instead of 60 s, at 60% of saturation, and with the disk limit lifted. See below |
| `BrokerAudit` in 09873ca | Stricter than before that commit. The exemption still ends only at a sample |
| `StreamDeliveryTest.newMessagesOfManyQueues...` | As strict: one frame, an exact order, and the same order within each queue |
| `MonitoringTest`, 150 to 175 series a node | Looser by 25 series, for the new metrics. Nothing else in it changed |

A scenario that kept the limit of 3,000 IOPS through the recovery failed, with an acknowledgement p99 of 86 ms. It was dropped, because those
simulated disks miss 20 ms without any crash. Recovery on limited disks is thus not shown. The p99 of one client in ms, for each 2 s, over 16 s:

| Messages a second | Without a crash | From 4 s after a crash |
|---|---|---|
| 400 | 32 to 38 | 32 to 40 |
| 800 | 35 to 40 | 62 to 65 |
| 1,200 | 37 to 47 | 59 to 90 |

The lasting increase at the higher rates is unexplained.
