# Open problems

The state of release 0.2.0, whose product code is commit 6416f03c. "By reading" marks what no run has confirmed.

## Ways to lose, skip or misorder a message

| Problem | Evidence |
|---|---|
| A consumer group starts at the earliest while one broker group is down. The others go down, that group returns, and a member starts there at the latest. It receives 5 to 9, then 0 to 9 | Confirmed; `PartialSubscriptionScenarioTest` asserts today's behavior. [review-second.md](review-second.md) has the options |
| **A restarted RocketMQ push broadcast consumer received 19 of the 40 messages that were sent while it was stopped, after a broker group was added.** That is about one group's share, so it probably started the new queues at their ends. Not diagnosed. One guess: `BroadcastStarts.scheduleProof` marks a consumer as new after 1 s, even if it has pulled no older queue yet | `StoppedBroadcastTest.pushConsumerSkipsNothingInANewBrokerGroup`, once, on two contended cores |
| A RocketMQ broadcast consumer whose connection breaks between its end query and its first pull starts a new queue at its end. So can one that was stopped across a move of several steps | [review-rocketmq.md](review-rocketmq.md); the second by reading |
| **A stock RocketMQ producer's timed-out send can be stored after its retry and later messages: 1, 2, 1, 3.** It needs a majority outage that ends during a send. The likely cause is the client's own second attempt, which has a new born time but under 3 s left. Candidates: drop a repeated `UNIQ_KEY` on the leader, or answer a send that has waited long with a code that the client does not retry | The [independent check](independent-check.md) found it in several runs. Fix this first |
| A RocketMQ client that cannot reach a healthy broker group chooses its start there later, and skips what came in between | By reading |
| A message that expires within about 0.5 s a group of a new subscription is not protected by it | By reading |
| A volume rollback is unnoticed if no witness is newer than the snapshot, or if the group repeats the lost term and passes the witnessed position first. A surviving consumer can skip messages until a late witness arrives, which raises no health issue | [review-raft.md](review-raft.md) |
| RocketMQ consumers must be restarted after a restore. Unique ids assume that clocks at a restore are later than the lost period | [docs/restore.md](../docs/restore.md) |
| Both copies of a replica's newest marker and its last entry are damaged; or the third disk fails while a rebuilt node verifies its copy | Unchanged since 0.1.0 |
| RocketMQ clients get RocketMQ's filter results, so `amount > 100` skips 150.5 for them. `KEYS` of messages from before format version 2 are found by sampling only | Deliberate; the second is a limit |
| Clients and the command line of 0.1.0 keep their own faults, and so does a group at format version 1 | By design |

## Late timers and stalls

| Problem | Evidence |
|---|---|
| Two runs broke P4 without a fault: delivery 4 to 8 s behind on separate machines, and 7.9 s late in an idle drain. Two candidate causes are fixed, but neither is proven, and neither run recurred by itself. A consumer machine with a capped link still gets its timers late. With all three links capped, goodput fell from 42,100 to 36,200/s, which is unexplained. A stall of all three disks logs nothing | [late-timers.md](late-timers.md) |
| Four runs at 300,000/s of 256 B, beside other heavy load, had timers up to 20 s late. In the two that were inspected, only the group with the 2 ms handler was late, which suggests a starved consumer. Not repeated on a quiet machine | [pacing.md](pacing.md) |
| Stock RocketMQ clients and 0.1.0 clients are not relayed. If only its peers reach the leader, their sends fail and their timers wait: 15 s in a 15 s partition | [independent-check.md](independent-check.md) |
| The backlog of RocketMQ consumers never throttles sends | [docs/overload.md](../docs/overload.md) |
| A handler call that hangs just before a close idles its queue for up to 10 s. A revoked queue whose calls take T can pause for 2T | [hung-handlers.md](hung-handlers.md) |
| With all three simulated disks at 40 operations/s, a timer was late in 1 of 25 seeds. `SlowDiskScenarioTest` can turn red when the interleaving changes | [gray-leader.md](gray-leader.md) |
| While a broker group has no leader, the topics that it shares do not expire in the other groups. A long outage fills their disks, and `subscriptions_not_copied` has no alert rule | [subscription-copies.md](subscription-copies.md) |
| No command accepts the loss of two disks, or of a rolled-back volume beside a dead node | Not built |
| A group has 1,023 generations of queue ids, and then refuses new topics. Splits and moves need a leader in each group that gains queues | [docs/memory.md](../docs/memory.md) |

## Targets

Figures are from short runs unless stated, and T1 to T12 were **not measured again** on 0.2.0. [runs-0.2.md](runs-0.2.md) has the runs of T14, T16 and T18.

**Latency has regressed.** At 130,000 and 250,000/s, the acknowledgement p99 rose from 13 to 15 ms to 18 to 20 ms, and once to 47 ms. 0.2.0 missed the
limit in two of six runs without steal time, and 0.1.0 in none of four. T1 and T2 are probably worse than below. The suspect is the
[pacing](pacing.md) interval: first try a shorter one at high rates, where batches are large anyway.

| Target | State | Figure and limit |
|---|---|---|
| T1 | Missed on 0.1.0 | 200,000/s had one to three windows above the delivery limit; 130,000/s passed |
| T2 | Met on 0.1.0 | 500,000/s for five minutes |
| T3, T4 | Missed on 0.1.0 | 59% of the disk roofline and 0.9 times Kafka; 19 to 20% |
| T5 | Met on one of two machines, on 0.1.0 | 0.62 and 1.03 ms |
| T6, T7 | Met in shortened runs on 0.1.0 | |
| T8, T9 | Partly shown on 0.1.0 | A kill at 200,000/s takes 523 ms; pauses and isolation ran only at 10,000/s. A restart takes 2.3 to 3.1 s |
| T10 | Partly missed on 0.1.0 | Cold replay and rebuild missed; the ramp was not measured |
| T11, T12 | Missed on 0.1.0 | p99 of 60 to 112 ms; 68% of linear |
| T13 | Partly met | No violation, goodput 102 to 113%, acknowledgement to handler at most 303 ms. The light client's p99 is 81 to 88 ms on one-core nodes, but 112 to 1,098 ms on four cores and 277 to 297 ms with halved disks. No setup was within limits 5 s afterward. The runs used a 2 s send timeout and peaks that were not searched. [admission.md](admission.md) |
| T14 | Half met | Timers are at most 2.2 to 4.1 s late, except for one of the two unexplained runs above: 7.2 s. No run was within limits 10 s after the return. [timer-restart.md](timer-restart.md) |
| T15 | Met at 36,000/s, not run at peak | Sends resume within 0.45 s with a slow disk and 1.7 s behind a relay, with no failed send. Native clients of 0.2.0 only. [gray-leader.md](gray-leader.md) |
| T16 | Missed | 300,000/s of 256 B has a p99 of 21 ms, and 250,000/s passes in two of three runs. Nodes use at most 1.5 of 4 cores there. One run at 19% steal time had 432,090 failed sends |
| T17 | Not measured | |
| T18 | Missed | 49 to 50 µs at 29,200/s (target 30), 77 to 85 from a fleet (50), 22 to 24 at 130,000/s (13). The client library reaches a third only at 29,200/s. The 5% limit for 32 closed-loop senders is undecided |

## Checks that are missing

- The [independent check](independent-check.md) has no clean pass on the last code. On 6416f03c it reported 16 `failed_with_majority`, each a
  `PREDECESSOR_REJECTED` within 130 ms of an election, behind a send that had timed out. The docs allow that, but the rule is unchanged until it has a
  second reader. It counts lateness from when two nodes answer HTTP; counted from their launch, timers were more than 5 s late. It did not cover `DrainingIoUringHandler`.
  **A repeat is due:** the broker has changed since, by the extraction of `Clock.getMonotonicMs`.
- The change from 0.1.0, about 40,000 lines, has had no complete reading for duplication and complexity. Only `broker.admission`, `CommitPacer` and most
  of `server.transport` had one. It left these:
  - `FairQueue.addBatch` removes a flow whose batches have expired from its `PriorityQueue` in linear time. With thousands of refused producers that is
    quadratic, on the replica thread and under overload. Not measured.
  - `AdmissionScheduler.admitBatch` can read the clock twice.
  - `ForwardingIoHandler` is in `server.spin`, although two of its three subclasses are in `server.transport`.
- Many regression tests of 0.2.0 use new APIs, and were not run on 0.1.0. For those, the "before" is a reproducer's result or the code
  just before the fix. [reproducers.md](reproducers.md) has the results on 0.2.0.
- The last review pass found no lost message, but it was narrower than the first ones. Nobody reread `server.cluster`, the RocketMQ
  `remoting` and `admin` packages, the compacted-file encoding, or the commits after 6eb64fc1 and 45c66347 itself.
- Seeds 0 to 99,999 ran on 00ca0003, and 5,000 with growth. Seed 46636 failed: `storage verify` could not replay a log whose last entry was,
  by inference, only in the sync marker. It now warns instead, and the seed passes, but no unit test covers that. Seeds 40,000 to 54,999 pass on 6416f03c.
- These changed tests have had no second reader: `TimerCheckTest`, `PurgeCrashTest`, `MessageCommandTest`, `ConsoleOutageTest`, `DueTimesTest`.
- `OverloadScenarioTest` allows the light client 300 ms, where T13 allows 100. The simulator's CPU limit is used by scenarios only.
- The run with real 30-minute timers passed once, on an earlier commit, with a log that had been compacted.
- A producer needs a `tcp_wmem` of 16 MiB for 100,000 messages/s over a real 250 ms link; the default allows 73,000/s.
- That a slow consumer slows no one else is shown by unit and simulator tests only. Sync latency under paced compaction was not measured.
- `ExtremeOperationsTest` counts 20 MiB of heap and 24 MiB of disk above the start as idle.
- On two cores, `server`, `simulation`, `cli` and `integration-tests` without `ReleasedDataTest` pass. `rocketmq-tests` passes 69 of 70, with
  the broadcast failure above. The other modules were not run on two cores. `bin/package`, arm64, the systemd unit and the Grafana dashboard were not run.
- The costs of TLS, metrics and the RocketMQ adapter, idle CPU and the peers were not measured again.

## Not built

- **Speed:** index appends and delivery on several threads, and several groups in one process; io_uring with buffer rings; less padding and
  no zero fill (the disks receive 2.1 KB for a message of 256 B); a decision on `Prefetch`. A client still downloads every topic. Consumers
  wake as often as before. The generator is a third cheaper, not half.
- **Recovery:** `cluster backup` and `restore`, the promotion of a survivor, and zones.
- **Java applications:** isolation from the application's Netty, a smaller public API, a Spring Boot starter and Micrometer metrics.
- **RocketMQ:** the gRPC protocol, the field-by-field comparison and the migration guide.
- **Operations:** a container image, a Kubernetes example, and rotation of the authority.
- **Structure and docs:** the package cycles, the split of `RaftNode`, the plain-language rewrite and the glossary; a data fixture of 0.2.0.
