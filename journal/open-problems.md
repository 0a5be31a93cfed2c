# Open problems

The state of release 0.2.0, whose product code is commit b645bcc9. "By reading" marks what no run has confirmed.

## Failing checks

| Problem | Evidence |
|---|---|
| `grpc-tests` hung for over 10 minutes in `.ci/run` on b645bcc9, after taking 86 s on 1166b73a. Not diagnosed. A thread dump showed: io.pomelo.grpctests.StockClients.close(StockClients.java:128) io.pomelo.grpctests.GrpcScenario.closeClients(GrpcScenario.java:52) | One run |
| **Stalls at high rates, which may be a regression.** Without steal time, 11 of 13 windows at 130,000/s of 1 KiB and at 300,000 to 400,000/s of 256 B had a p99 of 126 to 1,445 ms. At 300,000/s, 0.1.0 had 58 and 17 ms, and 0.2.0 had 272. Another run saturated `plain` at 668,000/s, half of 0.1.0's figure. Untested suspects: the disk's sustained rate, segments without zero fill, and concurrent index syncs. Investigate this first | [runs-0.2.md](runs-0.2.md), [peers-0.2.md](peers-0.2.md) |
| **The independent check fails P4 for stock consumers after a majority outage:** up to 12.6 s late through gRPC on b645bcc9, and 6.2 s through Remoting in three earlier runs. Native consumers got the same timers within 2.5 s. Nothing was lost or early. Timer order passes only with a rule that was corrected for clock offsets; the old one reports 10 pairs, which were not inspected. Bulk goodput was 44 to 66% of that in earlier checks, on other machines | [independent-check.md](independent-check.md) |
| A gRPC FIFO consumer handled 10 to 30 messages/s of one key, fell 140 s behind, and after a crash handled buffered copies behind newer messages. The check then gave it a sixteenth of the load and allowed such copies. That is **less strict**, so its later results do not cover this | [independent-check.md](independent-check.md), finding 8 |
| **Simulator seeds 81796 and 91867** deliver a timer 5,195 and 5,087 ms late. In the first, one node was down and the only follower compacted continuously. The second was not examined | `bin/simulate --first-seed SEED --seed-count 1 --trace` |
| On 1166b73a, 96,301 of 96,304 seeds passed; seeds 44,448 to 48,151 did not finish. The third failure, seed 28233, committed up to the middle of an entry, because `CatchUpThrottle` reported a position from before a truncation. It passes on b645bcc9, but no unit test covers that fix | |
| On a loaded machine, sends of `rocketmq-tests` timed out in admission in three full runs. Two causes are fixed, but the second was never shown to be that of the failures. By reading, one waiting 4 MiB batch fills the queue of a 256 MiB node. All RocketMQ producers of a node share one flow of the fair queue, so a heavy one can starve a light one. The tests can fail again | `RequestSequenceTest`; [rocketmq-overload.md](rocketmq-overload.md) |

## Ways to lose, skip, duplicate or misorder a message

| Problem | Evidence |
|---|---|
| A stock RocketMQ send can be stored behind its retry if its attempt had under 2.5 s left, and its batch is then delayed between two nodes | By reading; [rocketmq-adapter-faults.md](rocketmq-adapter-faults.md) |
| A volume rollback is unnoticed if no witness is newer than the snapshot. Ids can repeat if no witness survives and the clocks repeat the lost period | [rollback-witnesses.md](rollback-witnesses.md) says why neither can be detected |
| After a restore, a RocketMQ consumer without stored offsets skips messages if the queue reaches its old offset before its first pull | The same |
| A client that misses all 1,023 generations of a queue id can use a later queue with that id. Wrap-around has unit tests only | By reading |
| With three or more broker groups, a leader can miss a subscription of a group that was restored after a very short outage | By reading; [review-third.md](review-third.md) |
| A RocketMQ client's start does not wait for a round to all broker groups, as a native one does. A broadcast client older than 4.9.3 that does not report its offsets after a reconnection starts a new queue at its end | By reading |
| A gRPC client's retry after an unknown outcome can store a second copy. Its acknowledgements are durable after up to 100 ms | [docs/grpc.md](../docs/grpc.md) |
| Both copies of a replica's newest marker and its last entry are damaged; or the third disk fails while a rebuilt node verifies its copy | Unchanged since 0.1.0 |
| RocketMQ clients get RocketMQ's filter results, so `amount > 100` skips 150.5 for them. `KEYS` of messages from before format version 2 are found by sampling only | Deliberate; the second is a limit |
| Clients and the command line of 0.1.0 keep their own faults, and so does a group at format version 1 | By design |

## Late timers and stalls

| Problem | Evidence |
|---|---|
| Two earlier runs broke P4 without a fault: delivery 4 to 8 s behind, and 7.9 s late in an idle drain. Three candidate causes are fixed, but none is proven. A consumer machine with a capped link still gets its timers late. With all three links capped, goodput fell from 42,100 to 36,200/s, which is unexplained | [late-timers.md](late-timers.md) |
| An overloaded RocketMQ consumer on cold one-core nodes got a timer 6.6 s late in one of three runs | [rocketmq-overload.md](rocketmq-overload.md) |
| If only its peers reach the leader, a stock client's send in flight fails. Sends resume after 3.2 s, or after up to 30 s with default client settings. Native clients of 0.1.0 are not relayed | The same |
| One hot queue that a RocketMQ consumer's pulls cannot drain throttles its whole broker group | [docs/overload.md](../docs/overload.md) |
| If a handler or an error closes a consumer, a hung call idles its queue for up to 10 s. A revoked queue whose calls take T can pause for 2T | [hung-handlers.md](hung-handlers.md) |
| While a broker group has no leader, the topics that it shares do not expire, so the busiest reach their quota. A new `startAtLatest()` consumer receives nothing meanwhile. The rounds between leaders were not run on 24 or 333 groups | [subscription-copies.md](subscription-copies.md) |
| Splits and moves need a leader in each group that gains queues. A restart at 300 operations/s with a cold cache takes 14 to 17 s, where earlier checks saw 5.3 s | [docs/memory.md](../docs/memory.md), [independent-check.md](independent-check.md) |
| On a journaling file system, allocation without zeros doubled a bare commit's latency until segments were recycled | [commit-path.md](commit-path.md) |

## Targets

Figures are from short or single runs unless stated. [runs-0.2.md](runs-0.2.md) has the last series, on 42b14f0d, of which only one round was free of steal time.

| Target | State | Figure and limit |
|---|---|---|
| T1 | Missed | Saturated at 161,000/s, with 570 MiB/s written. No rate above 29,200/s passed in the last series. RocketMQ passed 7,142/s in another |
| T2 | Met on 0.1.0; not shown on 0.2.0 | 319,000/s at 13% steal time |
| T3, T4 | Not shown | 668,000/s beside Kafka's 1,365,000/s, and 1,378,000/s on another machine. 30,000 queues cost 4.1 µs a message, and 64 cost 3.3 |
| T5 | Missed | 1.05 ms |
| T6, T7 | Met in shortened runs on 0.1.0 | Not measured again |
| T8, T9 | Partly missed | A kill takes 0.9 to 2.2 s, and a pause or isolation at most 1.8 s. A restart takes 3.3 to 3.9 s, and up to 6.7 s above peak or on slow disks |
| T10 | Missed | Cold replay has one window with a delivery p99 of 142 ms. A backup has two of seven windows at about 92 ms. The ramp missed on machines with much steal time |
| T11, T12 | Missed on 0.1.0 | p99 of 60 to 112 ms; 68% of linear. Not measured again |
| T13 | Partly met | No violation. The light client's p99 is 69 to 85 ms in runs that were overloaded about half of the time, 252 ms in a heavier one, and 69 to 132 ms with halved disks, once with failed sends. [overload-runs.md](overload-runs.md) |
| T14 | Half met | Timers are at most 4.9 s late. At 140,000/s, the backlog is gone 9 to 14 s after the return |
| T15 | Met once at 120,000/s | 0.6 and 1.5 s, for native clients. Up to 2.7 s, once with failed sends, on machines above their peak |
| T16 | Missed | 448,000/s for five minutes, saturated, with 15 million failed sends, at 518 MiB/s and at most 1.5 cores a node. The disk's limit was not measured in that run. One 12 s run on another machine held 500,000/s with a p99 of 19.1 ms |
| T17 | Missed | 80,000/s of 1 KiB passes, and 130,000/s has a p99 of 36 ms. A request costs the leader 13 to 15 µs, 80% of it in the kernel. [request-path.md](request-path.md) |
| T18 | Missed | 39 µs at 29,200/s (target 30), 93 to 101 from a fleet in disturbed runs (50; it was 80), and 20 at 130,000/s (13). The client library falls to a quarter at 29,200/s, and to about a half for a fleet |
| Twice RocketMQ through its own client | Partly shown | Remoting at 64 queues: 85,714/s passes, where RocketMQ misses 42,857. At 30,000 queues, no passing rate was found for either. gRPC: 6,000/s against 1,100 |

`pomelo consume` ran at 400,000 lines/s on 30,000 queues, and `produce` at 524,000. 0.1.0 had 638,000 and 958,000 on another machine. They were not compared on one.
Apply is still serial: [both alternatives](core-scaling.md) were no faster on two and four cores, and the disk spoiled the runs on eight.

## Checks that are missing

- Many regression tests of 0.2.0 use new APIs, and were not run on 0.1.0. For those, the "before" is a reproducer's result or the code
  just before the fix. [reproducers.md](reproducers.md) has the results on 0.2.0.
- The last review pass found no lost message, but did not cover every module. [review-third.md](review-third.md) lists what it omitted.
  The change from 0.1.0 has had no complete reading for duplication and complexity.
- [test-changes.md](test-changes.md) lists four cases that changed tests no longer cover. Two changed cases of `AdmissionSchedulerTest`, and the isolation of
  `UnreachableLeaderTest`, have had no second reader. One case of `OverloadScenarioTest` measures 95 ms against its limit of 100.
- The generator changed in two ways that may ease the workload, and that need a second reader: a member's handlers share one carrier thread, and at high
  rates an order's steps use a subset of the clients. See [generator-cost.md](generator-cost.md). The changed tests of `bench` have had none either.
- Backup and promotion are not in the simulator. A restore's deliveries are checked on a numbered stream beside `flash-sale`, and that workload's own data only by `storage verify`.
- The migration was not repeated on b645bcc9. It ran from one source broker group, without TLS or ACL, and cannot be resumed.
- The container image was never built, and no pod was run. arm64, the systemd unit and the Grafana dashboard were not run.
- The gRPC clients for Go, Python, Rust, C++ and C# are untested. RocketMQ's proxy was mostly untuned in [the comparison](peers-0.2.md).
- The runs with real 30-minute timers and with a 250 ms round trip were not repeated. That a stopped consumer slows no one has one real run; the
  `slow-consumers` case in its present form has never passed. Sync latency under compaction is inconclusive.
- The test suite was not run on two cores since 6416f03c. Idle CPU and the `baseline` commit were not measured again.
- Metrics and an open console cost 3% of node CPU in the mean, which is within the noise, so the limit of 3% is undecided. [observability.md](observability.md) has the runs.

## Not built

- **Speed:** followers that accept producers, which is the remaining option for a fleet; io_uring for the log; fewer than six syncs a commit.
- **Java API:** about 20 value types of the API are still in `io.pomelo.protocol`; see [application-artifacts.md](application-artifacts.md).
- **Operations:** RocketMQ clients need a restart to trust a new authority.
- **Structure:** a split of `Replica`, which has 699 lines; one copy of the start logic of `EmbeddedBroker` and `InProcessBroker`, of the
  constants of `RecoveryEvent` and `RecoveryPath`, and of `ParallelTasks` and `ConcurrentRequests`; one handover gate instead of two; directories that group the test and measurement modules; libraries for the console's charts and for `YamlMapping`.
  `PomeloClient` is exempt from the check for package cycles. The report's field `excused` keeps its name, because it is documented.
- **Docs:** the pages on consumers, the command line, monitoring and RocketMQ are still terse. The plots in docs/performance.md are from 0.1.0.
