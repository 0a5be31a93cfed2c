# Consumer groups and delivery

A broker group has 30,000 queues, most of them nearly idle, and four or more consumer groups. A queue
must never be dispatched by two members at once, and each follower should deliver 400,000 messages a
second from the thread that also replicates and applies.

All figures come from one 32-core machine that other jobs kept busy. The load average is given with
each; only large differences mean anything.

## Decisions made by reasoning

The rejected options in this table were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the assignment computed? | In apply, on every replica. A join, release or leave grants queues in its own command. The cost is that the algorithm is part of the log format | On the leader: a second round trip, a log record that lists up to 30,000 queues, and plans that are stale when applied |
| How do broker groups balance a topic? | Each derives quotas from the topic's layout and the sorted member ids | A coordinator, which would put the controller on the data path. Hashing queues to members, which is uneven when a group holds one queue |
| What is an epoch? | The member's assignment version, usually one byte. A follower can tell an ended grant from one that it has not applied yet | The grant's log position: the same property at about six bytes for each queue in each commit |
| How long is a lease? | 4 s: a 500 ms heartbeat interval, a 2 s failover and a margin. Renewal writes nothing to the log | Ending it when the connection closes: the client may still be dispatching |
| What does a commit do? | It adds to the set of acknowledged offsets, so it can be repeated or reordered | Replacing the set, which needs sequence numbers |
| How is a frame laid out? | A flat list of records and gaps | Runs for each queue: most runs would hold one record |
| When is the epoch checked? | When a cursor is added. The command that ends a grant closes the cursor | For each message: one more cache miss |

## Pauses of the replica thread

A `BrokerFixture` had 300 topics of 100 queues, and four members in each group (ZGC, pretouched heap).
Each figure is a median of 21 operations. The first version copied the ownership arrays at each
checkpoint and kept members in a `TreeSet`. The second shares both with checkpoints, and copies on
write.

| Operation | First version (one run, load 9) | Copy on write (three runs, load up to 33) |
|---|---|---|
| Checkpoint capture, 4 groups | 2.9 ms | 0.6, 1.4, 1.2 ms |
| Checkpoint capture, 70 groups | 39 ms | 11, 13, 13 ms |
| Join to a group of about 1,000 members | 55 ms | 2.2, 2.4, 2.4 ms |

A process's first capture still takes 13 to 22 ms. The section is 0.6 MB for 4 groups and 12 MB for
70. A commit of 7,500 queues without ranges applies in 0.3 to 0.4 ms when it is repeated.

## Live delivery

A follower was profiled with async-profiler for 15 s of `flash-sale` at 100,000 messages/s with
128-byte bodies (load 30). It served half of the 400,000 deliveries a second. The `consumer` packages
and their callees took 2.8 s, a little under 1 µs for each delivery and about a third of the replica
thread's time.

| Part | Time |
|---|---|
| Writing records into frames | 0.72 s |
| Finding and scheduling a queue's cursors | 0.69 s |
| Reading index entries | 0.38 s |
| Applying commits | 0.24 s |

Scheduling does almost no computation, so its time is presumably cache misses. **Failed attempt:**
marking queues during apply and scheduling them in one loop at the poll, so that the misses would
overlap. In alternating runs (load 45 to 61), the packages took 3.0, 3.9 and 3.0 s without the change,
and 3.2, 3.5 and 3.1 s with it. It was dropped. Cursors in primitive arrays have not been tried.

## Cold delivery

The log is written with O_DIRECT, so whatever has left the tail cache comes from the device. A consumer
that catches up reads one queue after another, and its records are scattered. A replay of one million
1 KiB messages in 30,000 queues took 8.5 s after the page cache was evicted, and 2.1 s when repeated.

`LogReadAhead` prefetches a 1 MiB block after its sixth access. The same replay, by four members, in
alternating runs:

| Load | Without | With |
|---|---|---|
| 82 to 125 | 8.4, 7.2, 6.9 s | 6.6, 7.4, 4.6 s |
| 22 to 34 | 5.3, 6.7, 5.7 s | 4.4, 5.1, 4.9 s |

The gain is smaller than expected, and a backlog larger than the page cache will still be read at the
device's random rate. Advancing all of a stream's cold cursors through one window of the log at a time
should remove that limit. It has not been built.

## Mistakes

- The first frame layout omitted the log position. It is the message id, and a record does not contain
  it.
- A cold read was at first refused while its connection was unwritable. A cached backlog fills the
  connection at every poll, so it could have starved fired timers and fetches. Such reads now wait, and
  start before cached delivery.
- Six defects were injected: no epoch comparison, a lease for a member whose removal is proposed, a
  grant without a release, a cold read delivered after a release, ownership shared with a checkpoint
  without copying, and a cold cursor that loses its turn. The tests missed the last, because two queues
  alternate anyway. The test now uses three, and fails with that defect.

## Failures on real processes

`flash-sale` ran at 5,000 messages/s on three nodes (load 38 at the end).

| Fault | Worst one-second p99 from send to handler |
|---|---|
| A follower paused for 6 s | 700 ms |
| The leader paused for 7 s | 1,013 ms |
| The leader killed | 176 ms |

After `pomelo consume` was killed, its successor received the next message 3.7 s later.
