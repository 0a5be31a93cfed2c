# Independent check of the promises

A checker written with the system can share its mistakes. [experiments/independent-check](../experiments/independent-check) was
written from the design, the docs and the public client API, by a model that had written none of the broker and had not read the
other checkers. It needs Python 3.10 or later.

```sh
experiments/independent-check/run.py 4 165 1 27000 local/check-1   # seed, seconds, groups, base port, new directory
experiments/independent-check/run.py 6 140 2 27100 local/check-2
experiments/independent-check/rolling_replacement.py 27500 local/check-3
```

Each script starts and stops its own cluster, and exits with 1 on a violation. The seed selects the faults; timing is not reproducible.

## Promises and rules

| Promise | Rules in `checker.py` |
|---|---|
| An acknowledged send reaches every subscription, through retention and compaction. An unknown one reaches all or none. | `lost` |
| No acknowledgement without a majority. An empty or old disk does not count toward one. | `acknowledged_without_majority` |
| Every send error is *refused* or *unknown*, and a refused message is never delivered. | `unclassified_outcome`, `delivered_refused` |
| The failure of one node fails no send that has the default timeout. | `failed_with_majority` |
| A retried or committed message is stored once, with the same id and offset on every replica. | `offset_not_unique`, `message_id_changed` |
| Damage is never served. | `content_changed` |
| A key is in call order within a sender, and acknowledged-before-sent order across senders. A transaction has the position of its half message. | `call_order`, `acknowledgement_order` |
| Redelivery and handler failures never skip a message. | `skipped` |
| A transaction is delivered if and only if it commits, also when only a check resolves it. | `lost`, `delivered_uncommitted`, `delivered_before_decision` |
| The first decision is final: a repeated one does not conflict, and the opposite one does not succeed. | `decision_changed`, `transaction_lost` |
| Timers are never early, at most 5 s late with a majority, and ordered by due time. | `early`, `late`, `due_time_order` |
| A timer is cancelled or fires, never both. | `cancelled_and_fired`, `delivered_cancelled`, `timer_lost` |
| Tag filters are exact. An unordered group retries, and dead-letters only the messages that keep failing. | `not_subscribed`, `lost` |
| Nodes recover, members rejoin and open transactions resolve without an operator. | Timeouts of 45 s in `run.py` |

Lateness counts from the latest of the due time, the confirmed send or commit, and the end of an outage. It is not measured for a
timer whose commit came only from a check. After a paused member resumes, its first call for each key may overlap with the new owner's.

After each run, `mutations.py` changes the recorded history once for each of the 22 rules, and fails unless that rule reports it.

**Not checked:** power loss and fdatasync (SIGKILL keeps the page cache); network partitions; wrong clocks; a full, slow or failing disk;
restores that keep inodes; timer bursts, cold bodies and delays above 3 minutes; that a failing key or open transaction delays no other key;
that a failed send fails its pipelined successors; the time of the first transaction check; producer crashes; quotas, expiry by age and
size, transaction timeouts and `transaction-order=commit`; `startAtLatest`, readers, and clean handovers without duplicates; topic changes;
input limits; `storage verify`; many topics and peak load. Queue splits and moves do not exist.

## Workload and faults

Twenty threads share two producers, with send timeouts of 0.9 s and 10 s. They send pipelined messages with skewed keys, synchronous
messages on four shared keys, timers with cancellations that race with the due time, and three-message transactions that are
committed, rolled back, unreported or decided both ways at once. Eight consumer processes form four groups: ordered by key, ordered by
queue with a tag filter, unordered, and one without faults that measures lateness. A ninth reads the dead letters. Each node has a disk
budget of 384 MiB, so compaction and snapshots occur.

Node faults are SIGKILL of one, two or all three nodes of a group; SIGSTOP of one or two; and a disk that is wiped, restored from an old
copy, or has a byte flipped in a quarter of its files. A disk is also wiped or restored while the only peer with the newest entries is
down. From seed 4 on, the whole group is also killed right after such a node restarts. Two thirds of the node faults coincide with
SIGKILL or SIGSTOP of a consumer.

## Results

All runs shared a busy 32-core machine. None had a violation.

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

A first attempt at seed 1 ended after 24 s through a mistake in the script: a paused consumer got SIGHUP when its process group was
orphaned. Clients now have their own process groups.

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
[retention.md](../docs/retention.md#limits) states. The script now fills the log with a 60 s timeout.

A wrong guess: `TIMER_NOT_FOUND` for a valid handle looked like a lost timer. The cancellation had lost a race with the rollback of its
transaction, which is documented. The rule `timer_lost` accepts only that case.
