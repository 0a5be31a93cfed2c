# Independent check of the promises

A checker written with the system can share its mistakes. [experiments/independent-check](../experiments/independent-check) was
written from the design, the docs and the public client API, by a model that had written none of the broker and had not read the
other checkers. Another model, which has read the generator's checker but had no part in the product changes that it checked, added
gRPC, TLS, growth, full disks and commit order. It needs Python 3.10 or later.

```sh
./mvnw -q -f experiments/independent-check/pom.xml                 # once: fetches the stock RocketMQ clients
experiments/independent-check/run.py 4 165 1 27000 local/check-1   # seed, seconds, groups, base port, new directory
experiments/independent-check/run.py 6 140 2 27100 local/check-2
experiments/independent-check/rolling_replacement.py 27500 local/check-3
```

Each script starts and stops its own cluster, and exits with 1 on a violation. The seed selects the faults; timing is not reproducible.

`remote.py` checks a running cluster on other machines. For a secured one, `POMELO_CREDENTIALS` names a credential that was created
with `--admin`. The operator injects the node faults and lists them in a file, whose
format `remote.py check --help` gives. `SERVERS` is every node's `HOST:PORT`, in the order of node ids.

```sh
remote.py clock --clock-port 7500        # on each node; restart it with the node
remote.py record --servers $SERVERS --java-home $JDK --clock-port 7500 --seed 1 --duration 490 run-1
remote.py bulk --servers $SERVERS --java-home $JDK --topic bulk-1 --rate 500000 --duration 45 bulk-1   # on further machines
remote.py damage --seed 1 DATA_DIRECTORY # on a node: flips a byte in a quarter of its files
remote.py check run-1 faults.txt         # after copying the bulk-* files to run-1/history
```

## Promises and rules

| Promise | Rules in `checker.py` |
|---|---|
| An acknowledged send reaches every subscription, through retention and compaction. An unknown one reaches all or none. | `lost` |
| No acknowledgement without a majority. An empty or old disk does not count toward one. | `acknowledged_without_majority` |
| Every send error is *refused* or *unknown*, and a refused message is never delivered. | `unclassified_outcome`, `delivered_refused` |
| The failure of one node fails no send that has the default timeout. | `failed_with_majority` |
| A failed send fails the later sends of its key that were called before its result. | `acknowledged_behind_failure` |
| With `transaction-order=commit`, a transaction has the position of its commit. | `commit_order`, `acknowledgement_order` |
| A retried or committed message is stored once, with the same id and offset on every replica. | `stored_twice`, `offset_not_unique`, `message_id_changed` |
| Damage is never served. | `content_changed` |
| A key is in call order within a sender, and acknowledged-before-sent order across senders. A transaction has the position of its half message. | `call_order`, `acknowledgement_order` |
| Redelivery and handler failures never skip a message. | `skipped` |
| A transaction is delivered if and only if it commits, also when only a check resolves it. | `lost`, `delivered_uncommitted`, `delivered_before_decision` |
| The first decision is final: a repeated one does not conflict, and the opposite one does not succeed. | `decision_changed`, `transaction_lost` |
| Timers are never early, at most 5 s late with a majority, and ordered by due time. | `early`, `late`, `due_time_order` |
| A timer is cancelled or fires, never both. | `cancelled_and_fired`, `delivered_cancelled`, `timer_lost` |
| Tag filters are exact. An unordered group retries, and dead-letters only the messages that keep failing. | `not_subscribed`, `lost` |
| A batch has each key's messages in order, and one that throws acknowledges nothing. | `skipped`, `call_order`, `lost` |
| Overload, a slow disk and a leader that only its peers reach fail no send of a light client, and delay no timer beyond 5 s. | `failed_with_majority`, `late` |
| The sends that cause an overload are not lost, reordered, or delivered after a refusal either. | `bulk_lost`, `bulk_reordered`, `bulk_delivered_refused`, `bulk_unclassified_outcome` |
| One wrong clock makes no timer early or late. | `early`, `late` |
| Nodes recover, members rejoin and open transactions resolve without an operator. | Timeouts of 45 s in `recorder.py`; `cluster health` at the end |

The rules apply to messages from all three clients, at consumers of all three. For the stock RocketMQ client, they follow
[its documented limits](../docs/developers/rocketmq.md#promises):

| Promise | Rule |
|---|---|
| Codes 13, 14, 17 and 7401 mean refused. Any other error is unknown. | `delivered_refused`, for senders without client retries. `failed_with_majority` does not apply |
| An application's resend can store a second copy. | `stored_twice` allows one copy for each resend, and none for a client's own retry. A copy must not follow a later message of its key: `call_order` |
| Timers arrive within 5 s. | `late_for_rocketmq` has the native bound |

For the stock gRPC client, they follow [its page](../docs/developers/grpc.md#promises). Every response code but 50400 and 50001 means refused.
`late_for_grpc` has the native bound, without any allowance. A FIFO consumer has the load and the order rules of the native ones. In a run with growth, timers are ordered only within
their queue.

Lateness counts from the latest of the due time, the confirmed send or commit, and the end of an outage. For a timer whose commit
came only from a check, that is the answer to its last check. In `remote.py`, an outage ends when a second node of the group answers on its HTTP port, which is
sampled every 250 ms; sends may fail until a leader is seen. After a paused member resumes, its first call for each key may overlap with
the new owner's.

All recording clients run on one machine. It measures each node's clock ten times a second over UDP, and `early` tolerates only the median
of a group's three highest measured offsets.

After each run, `mutations.py` changes the recorded history in 47 ways, at least once for each of the 31 rules, and fails unless that rule reports it.

**Not checked:** a disk that returns errors; torn 4 KiB blocks; two wrong clocks; backups and restores of a cluster; timer bursts, cold bodies and
delays above 10 minutes; that a failing key or open transaction delays no other key; the time of the first transaction check; producer crashes;
quotas, expiry by age and size, and transaction timeouts; `startAtLatest`, readers, and clean handovers without duplicates; the removal of a broker
group; permissions; input limits; many topics; the lateness of the bulk load's own timers; the throughput and latency
figures; the shaded client. Of RocketMQ: client 4.9.8, asynchronous, batch and one-way sends, selectors, delay levels, and pull and broadcast
consumers. Of gRPC: simple consumers, and clients other than Java's 5.2.2. Old copies of a disk are covered only by `run.py`.

## Workload and faults

Twenty threads share two producers, with send timeouts of 0.9 s and 10 s. They send pipelined messages with skewed keys, synchronous
messages on four shared keys, timers with cancellations that race with the due time, and three-message transactions that are
committed, rolled back, unreported or decided both ways at once. Twelve threads use the stock RocketMQ client 5.5.1 with the documented settings: ordered sends that are
repeated until they succeed, half of them on the same four keys; single attempts; timers with recalls; and transactions.

Fourteen consumer processes form eight groups. Five are native: ordered by key, ordered batches, ordered by queue with a tag filter, unordered,
and one without faults that measures lateness. Three are RocketMQ push consumers: orderly, concurrent with a tag filter and retries, and one
for lateness. A further process reads the dead letters. The runs up to eb21892 had neither batches nor RocketMQ clients.

From 75f11afa on, a transaction has a fourth message, in a topic with `transaction-order=commit`, and a quarter of the decisions have a plain send
of that key before and after them. Seven more threads use the gRPC client in the same ways as the RocketMQ threads. Four more processes are gRPC push
consumers in three consumer groups: FIFO, unordered with a tag filter, and one for lateness.

`BulkLoad.java` sends 256 B bodies on 4,096 keys from eight producers with a 2 s timeout, a fifth of them timers, to two batch consumer groups.

In `run.py`, each node has a disk budget of 384 MiB, so compaction and snapshots occur. Node faults are SIGKILL of one, two or all three nodes of a group; SIGSTOP of one or two; and a disk that is wiped, restored from an old
copy, or has a byte flipped in a quarter of its files. A disk is also wiped or restored while the only peer with the newest entries is
down. From seed 4 on, the whole group is also killed right after such a node restarts. Two thirds of the node faults coincide with
SIGKILL or SIGSTOP of a consumer.

## Results on one machine

All runs shared a busy 32-core machine. The last two had the violations of findings 8 and 9, and 4963338f had 154 `call_order` and 217 `acknowledgement_order`, all from
[finding 6](#findings). It also had 77,870 acknowledged RocketMQ sends.

| Commit | Seed | Seconds | Groups | Node faults | Consumer faults | Acknowledged | Refused | Unknown | Transactions | Maximum lateness |
|---|---|---|---|---|---|---|---|---|---|---|
| 583d269 | 1 | 130 | 1 | 12 | 7 | 422,708 | 50,473 | 71 | 34,825 | 1,113 ms |
| 583d269 | 2 | 130 | 2 | 10 | 6 | 423,993 | 34,126 | 76 | 31,209 | 1,238 ms |
| 583d269 | 3 | 150 | 1 | 13 | 7 | 422,137 | 88,857 | 153 | 32,940 | 1,242 ms |
| 9b9ece3 | 4 | 165 | 1 | 13 | 12 | 492,774 | 86,062 | 112 | 39,431 | 815 ms |
| 9b9ece3 | 5 | 150 | 3 | 12 | 10 | 556,169 | 21,719 | 90 | 44,919 | 1,081 ms |
| 13fabb2 | 4 | 165 | 1 | 13 | 10 | 541,240 | 74,007 | 140 | 46,987 | 785 ms |
| 13fabb2 | 6 | 140 | 2 | 12 | 7 | 507,335 | 31,047 | 60 | 41,125 | 695 ms |
| 1d8e3be | 11 | 165 | 1 | 13 | 10 | 458,104 | 90,067 | 126 | 32,990 | 1,058 ms |
| eb21892 | 13 | 165 | 1 | 14 | 11 | 578,867 | 64,289 | 97 | 53,372 | 1,148 ms |
| 4963338f | 13 | 165 | 1 | 15 | 12 | 519,278 | 54,228 | 750 | 58,201 | 703 ms |
| 75f11afa | 13 | 165 | 1 | 11 | 9 | 325,415 | 189,398 | 4,277 | 24,620 | 958 ms |
| Ten minutes later | 13 | 165 | 1 | 13 | 12 | 480,318 | 82,954 | 1,661 | 42,209 | 935 ms |

A first attempt at seed 1 ended after 24 s through a mistake in the script: a paused consumer got SIGHUP when its process group was
orphaned. Clients now have their own process groups.

Until 0.3.0, the check excused Remoting timers for 31 s after a fault, exempted every copy of a retrying sender, did not measure timers that a check had committed,
and had eased the gRPC FIFO consumer (finding 8). Without those exceptions, **it fails**. Seed 21 ran for 120 s on one group at cb7b9ef6, on a saturated machine, with 293,816
acknowledged sends. Nothing was lost, early or stored twice, and native timers were at most 959 ms late. It reported 1,324 `late_for_rocketmq` and 653 `late_for_grpc`. The five
inspected of its 183 `skipped` were the gRPC FIFO consumer's. Those of its 4,696 `failed_with_majority` were refusals by the backlog quota, as in finding 8.

## Results on separate machines

Two groups ran on six 2-core virtual machines, without an AOT cache, with `memory-budget` 3 GiB and `disk-budget` 5 GiB. The recording clients
had an 8-core machine, and the bulk load two 6-core ones. The bulk load sent 20,000 messages/s throughout. For an overload, two more
processes each sent up to 500,000/s, and each had about 200,000/s acknowledged. A power loss drops all unsynced writes. Consumers
were killed or paused at random throughout. "The leader" is that of group 0, unless stated.

| Schedule | Faults, in order |
|---|---|
| A, 490 s | Overload for 45 s. The leader's disk at 100 IOPS, then at 2 MiB/s. All disks at 150 IOPS, then at 3 MiB/s. SIGKILL of the leader, then of two nodes. The leader cut off from all clients for 15 s. A pause of the leader, then of it and a follower. The leader cut off from its peers. Power loss of the leader, then of all six on disks at 300 IOPS. Overload for 70 s, with power loss of the leader and then of all six. SIGKILL of all six |
| A+, 490 s | A, and the clock of group 1's leader 60 s ahead, then 60 s behind. One in 20 RocketMQ timers is due at once |
| C, 570 s | A wiped follower. A+, with the leader's disk full and then all three of broker group 0 full before the second overload. Last, flipped bytes on a stopped follower and on the running leader of broker group 1 |
| C, secured | C with TLS and credentials. It starts with one broker group, splits a topic and adds the second before the first overload, and splits another topic during the second |
| B, 400 s | The leader's clock 60 s ahead, then behind. Overload for 100 s, with the leader's disk at 100 IOPS, a client-only partition, a pause, and all disks at 20 MiB/s. One-way partitions from the leader to the clients, and from its peers to it. 2% packet loss. A follower killed and the leader's disk at 150 IOPS. Power loss of all six, twice in 7 s. A wiped follower. A restart of the leader with SIGTERM |

| Commit | Schedule | Node faults | Consumer faults | Native: acknowledged, refused, unknown | RocketMQ: the same | Bulk: the same, in millions | Transactions | Maximum lateness | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 794a42e | A | 18 | 40 | 463,845; 21,524; 3,427 | 83,145; 28; 3,741 | 42.9; 39.1; 2.3 | 60,476 | 2,246 ms | None |
| a81cb43 | B | 16 | 33 | 403,427; 4,873; 1,610 | 74,778; 3; 1,576 | 42.5; 27.0; 1.5 | 53,859 | 1,259 ms | 9 `early`: finding 4 |
| 83cf0789 | A+ | 20 | 40 | 454,870; 20,587; 3,217 | 79,694; 36; 4,158 | 46.7; 33.4; 1.9 | 57,646 | 1,830 ms | 3 `call_order`: finding 6 |
| 00ca0003 | A+ | 20 | 40 | 462,232; 19,280; 2,169 | 82,012; 30; 3,851 | 45.6; 36.8; 2.1 | 59,523 | 1,827 ms | None |
| 6416f03c | A+ | 20 | 40 | 462,350; 19,530; 3,226 | 83,100; 30; 4,182 | 48.6; 33.5; 1.7 | 60,074 | 2,144 ms | 16 `failed_with_majority`: finding 7 |
| d648d8c3 | C | 24 | 45 | 524,257; 29,050; 2,665 | 69,193; 51; 4,802 | 26.8; 40.2; 3.4 | 54,979 | 1,785 ms | 1,243 `late_for_grpc`, 227 `late_for_rocketmq`: finding 9 |
| 1166b73a | C | 24 | 45 | 515,511; 26,529; 3,279 | 67,829; 32; 5,618 | 21.3; 46.5; 3.7 | 54,057 | 2,436 ms | 1,892 `late_for_grpc`, 265 `late_for_rocketmq` |
| 1166b73a | C, secured | 24 | 45 | 510,292; 31,636; 3,213 | 54,623; 71; 5,654 | 24.7; 46.1; 3.5 | 47,892 | 2,230 ms | 1,660 `late_for_grpc`, 45 `late_for_rocketmq`; 5 `due_time_order`: finding 10 |
| b645bcc9 | C | 24 | 45 | 484,095; 26,051; 2,874 | 64,419; 43; 4,996 | 29.9; 42.7; 3.3 | 48,393 | 2,428 ms | 875 `late_for_grpc` |
| b645bcc9 | C, secured | 24 | 45 | 517,588; 31,007; 2,831 | 56,672; 55; 6,152 | 25.4; 45.9; 3.5 | 49,975 | 1,640 ms | 1,927 `late_for_grpc` |

**The check does not pass on b645bcc9**, the last commit that it ran on: gRPC push consumers got timers up to 12.6 s after a majority's return
(finding 9). No other rule reported anything. Its gRPC FIFO consumer had an eased load and a weaker rule (finding 8).

The bulk counts of the first run were read directly, not by `checker.py`. The maximum lateness is that of native consumers.

Each run of schedule C also had over 30,000 acknowledged gRPC sends. The secured run on d648d8c3 ended after 475 s, because a recording consumer
did not retry a start that timed out while all nodes were down. Schedule C's runs had 44 to 66% as many acknowledged bulk sends as those of A+. They
ran on other machines and with more consumers, so whether the product's goodput under overload has fallen is not known.

Finding 6 was not fixed until e858174d, so an earlier run without it did not hit its race. Schedule B ran only on a81cb43.

On 6416f03c, these were the worst results from the start of a fault until 5 s after its end. Native sends are those with the default timeout.

| Fault | Failed native sends | Slowest native send | Native timer lateness | Failed RocketMQ sends |
|---|---|---|---|---|
| Overload | 0 | 267 ms | 365 ms | 0 |
| A wrong clock | 0 | 128 ms | 219 ms | 0 |
| The leader's disk is slow | 0 | 130 ms | 215 ms | 0 |
| All disks are slow | 0 | 2,738 ms | 2,144 ms | 0 |
| Client-only partition | 0 | 1,421 ms | 187 ms | 38 |
| The leader is killed, paused, cut off or loses power, also in overload | 0 | 1,491 ms | 1,564 ms | Up to 5 |
| No majority | Up to 2,553 | The timeout | 2,143 ms after its return | Up to 1,620 |

In the runs up to 6416f03c, a restarted majority answered 2.6 to 5.3 s after its processes were launched, and had a leader after 3.4 to 7.0 s. Counted
from the launch, timers were therefore more than 5 s late. Without a fault, node clocks differed from the clients' by up to 174 ms.

In schedule C, a restarted majority answered after 3.9 to 7.8 s, and **after 14 to 17 s on disks at 300 IOPS**. The nodes whose logs were read wrote
their first line only after 14 s, so it is not known how much of that was the JVM's start and how much was recovery.

## Findings

**1. Replacing two disks in turn lost acknowledged messages (fixed in 13fabb2).** The node logs of seed 4 showed one flipped byte on two
nodes: a snapshot had copied it, and the receiver was shown as a follower before any scrub found it. `rolling_replacement.py` flips one
byte of a compacted file on the leader, and wipes each follower after the status shows a leader and two followers. On 9b9ece3, the
record ended up damaged on all three nodes and its queue stalled: 10,715 of 12,000 messages were readable.

The receiver now verifies the copied stores at the rebuild rate, and is shown as a learner until they are intact, also after a restart.
All 12,000 messages arrive. The regression test is `RepairScenarioTest.rebuiltReplicaIsALearnerUntilItsSnapshotIsIntact`. Only the
reported role changes, because withholding the vote would cost availability and protect no copy. These gaps remain:

- If the third disk fails, or is erased regardless of the status, before the verification ends, the range is lost.
- A receiver that is elected meanwhile is shown as the leader.
- The mark is in the `scrub` file, which is written just after the installation. A crash in between, a full disk, or damage to that file
  loses the mark, and leaves the verification to the ordinary scrub.

**2. A misleading error is logged (fixed since).** When the scrub finds damage in a log segment that both peers have already compacted, the node
logs "has no intact copy yet (node 0: discarded, node 2: discarded)" as an error, although compaction resolves that case. Seed 3 logged it
twice, and lost nothing.

**3. Compaction under disk pressure is slow (see [compaction.md](compaction.md#slow-passes-under-pressure)).** The first attempt at `rolling_replacement.py` on 13fabb2 failed in `pomelo produce`,
before any fault. Its error text was not kept. The log shows that copying 120 MB took 9.2 s, in 19 passes about 0.5 s apart, of which
those inspected took 22 to 125 ms. The probable cause is therefore `DISK_FULL` for the whole 10 s send timeout, a limit that
[retention.md](../docs/formats/retention-policy.md#limits) states. The script now fills the log with a 60 s timeout.

**4. A RocketMQ timer could fire before a majority of clocks had passed its due time (fixed in 83cf0789).** The adapter stored a message as a plain one
if its `setDeliverTimeMs` had passed on both the producer's clock and the receiving node's. In schedule B, two such messages arrived about
40 ms early by their group's clocks, which were 51 to 73 ms behind the clients'. A check that assumed equal clocks would have missed them.
With one in 20 timers due at once, a 45 s run without faults showed nothing, because both leaders' clocks were behind. With group 1 led by a
node whose clock was 8 ms ahead, it had 185 `early` and 28 `due_time_order` violations. Every such message is now a timer.

**5. A stock RocketMQ client is not relayed (documented since).** While only its peers could reach the leader, for 15 s, no native send failed and
timers were 75 ms late. The RocketMQ producer had 40 failed sends, and its consumer got timers 15.4 s late. `late_for_rocketmq` exempts that period.

**6. A stock RocketMQ producer's duplicate can be stored after later messages of its key (fixed in e858174d).** The sender followed the documented rule: synchronous
sends, each repeated until it succeeds. When a group regained its majority, an abandoned attempt was stored after the resend had been acknowledged.
On separate machines, one key arrived as 1, 2, 1, 3. On one machine, four copies came 0.53 s late, behind 14 to 70 later messages. Nothing was lost,
first deliveries were in order, and the copies have the same RocketMQ message id, so a consumer that deduplicates by it is unaffected.

The cause is inferred from the timing, and not confirmed. Both cases followed code 14 responses by about 0.5 s. A node returns that code after 2.5 s,
and the client retries with a new born time but only the remainder of its 3 s timeout. It gives up, and the application resends, while the node
that has the retry assumes 3 s from the new born time. No deadline from the born time can prevent that. The leader would have to deduplicate by
`UNIQ_KEY`, or the node would have to return a code that clients do not retry. The fix does the latter.

**7. `failed_with_majority` was stricter than the documentation (fixed in the checker).** On 6416f03c, 16 native sends that were called within 130 ms after
an election were refused with `PREDECESSOR_REJECTED`. Each had an earlier, still pending send of its key and producer, which had waited through the outage
for over 9 s and was then refused with `TIMEOUT`. [test-changes.md](test-changes.md) has the second reader's verdict and the new rule.

**8. A gRPC FIFO consumer is slow on one key, and handles stale copies (open).** On 75f11afa, it handled 10 to 30 messages a second of a key that
had about 100, fell 140 s behind, and exceeded the topic's backlog quota. That caused 43,914 `failed_with_majority`. It also handled messages that it had
buffered before all nodes were killed, after newer ones of their keys, which caused 8 `skipped`. Both the consumer and its rule were new in that run, and
their author changed both: it now reads a sixteenth of the busiest topic, through an SQL filter, and a stale copy is not a rewind.
A second reader found that **not as strict**: the load is eased, and stale copies are tolerated. Later runs therefore do not show that this fault is gone.

**9. Stock consumers get timers more than 5 s after a majority's return (open).** This violates P4, and every run of schedule C has
shown it. It follows a crash of all nodes, and for gRPC also a pause of two. Timers reached the gRPC push consumer up to
12.6 s after the return. They reached the Remoting one after up to 6.2 s, in three of five runs; nothing was changed to prevent that. Native consumers
got the same timers within 2.5 s, so the timers were in their queues in time. In the outages that were inspected, the gRPC consumer resumed 3 s after the native
one, and the Remoting consumer 4 s after the election. The likely causes are the leases of the failed nodes' members, and the stock client's delay of 3 s
after a failed pull; neither was confirmed. The rules are unchanged, so the check exits with 1.

**10. `due_time_order` compared two clocks (fixed in the checker).** On 1166b73a, a timer was sent when it was already due, and acknowledged 19 ms later.
All five ordered consumer groups got it after a timer that was due 21 ms later. The broker group's clocks were about 20 ms ahead of the clients', so
that other timer fell due while the send was in progress, and [either order is allowed](../docs/guarantees.md). The rule now adds the measured
clock offset to the confirmation's time, as `early` does to a delivery's. A second reader found that as strict. It clears that history, and
also the secured one of b645bcc9, for which the old rule reports 10 violations that were not inspected.

A wrong guess: `TIMER_NOT_FOUND` for a valid handle looked like a lost timer. The cancellation had lost a race with the rollback of its
transaction, which is documented. The rule `timer_lost` accepts only that case.

## 0.4.0 storage and recovery

A model that had written none of the broker ran these on d3f42ce6, on four cores of a busy machine.

```sh
experiments/independent-check/upgrade.py OLD_CHECKOUT 3 120 27000 local/upgrade-1   # seed, seconds, base port, new directory
```

`upgrade.py` runs the native workload and rules above with the clients of 0.3.0; one consumer group keeps its backlog until the end. It upgrades two nodes, rebuilds the old one from a
new leader's snapshot, rolls a node back, and kills all nodes twice after the last upgrade. Before and after that, it zeroes or overwrites a block in each of one node's
log, journal and compacted files, first stopped and then as the leader. `storage verify` then checks the other two. This load is too light to create queue files.

| Seed | Damaged node | Acknowledged | Transactions | Maximum lateness | Violations |
|---|---|---|---|---|---|
| 1 | New, at version 4 only | 58,245 | 5,529 | 210 ms | None |
| 3 | New, at versions 3 and 4 | 59,141 | 5,336 | 247 ms | None |
| 5 | Old at version 3, and new at version 4 | 49,653 | 4,773 | 278 ms | None |

Seeds 1 and 3 ran on drafts that also damaged metadata files. With such a draft, seed 5 destroyed both manifests, and the node stopped as documented.

| Single run | Result |
|---|---|
| 210,011 messages across an upgrade; blocks of narrow and wide queue files swapped, zeroed, and copied from another file | All arrived in order with the damaged node leading; `storage verify` then had no finding |
| A backup of 0.3.0 restored; `add-group`; a restore with `--abandon-groups`; a promotion with `--expect-groups` | Wrong or missing group lists were refused. `min-retention` survived both, and `orders` had 5,920 messages before and after |
| 60 MB of timers, a topic at its `min-retention` quota and 300 MB of other traffic in 256 MiB, with a crash of all nodes | Only that topic was refused, it resumed as it aged, and all 600 timers fired |
| Two rotations and retirements of a secret under a producer and a consumer | 2,500 of 2,500 acknowledged, and delivered once in order |
| Timer handles with one altered digit; lags after expiry | Refused by the handle's checksum; 0 |
| The command line of 0.3.0 at version 4 | `health` works during early expiry. `backup` fails and names the format version |
| `demo`, a default local cluster, and `cluster init` with three nodes on each host | Healthy, with a warning about the witness; 26.66% each |
| A log block overwritten with another record of equal size, in a running leader | No wrong body. `message get` [answered "not found"](bugs/inspection-damaged-header-hides-message.md), which is now fixed |
| Eight clients that change the same and different topics | [A successful change was reported as failed](bugs/client-topic-change-fails-after-later-change.md), which is fixed |

`DiskSpaceTest` and `ConcurrentTopicChangeTest` keep two of these scenarios. **Not checked:** stock clients or several groups during an upgrade, a full file system, and a stale record of
equal size under a reference from before the upgrade, which [has no checksum](record-references.md#decisions).
