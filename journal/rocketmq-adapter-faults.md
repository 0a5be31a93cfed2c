# RocketMQ clients through pauses, restarts, splits and overload

The first release lost order, skipped messages or stopped nodes in the cases below. Stock clients cannot be changed, so each
fix rests on what their requests already carry, read from the 4.9.8 and 5.5.1 sources.

## Sends that outlive their client's timeout

A paused node read its sockets on resuming, and stored sends that their client had meanwhile repeated through another node:
1, 2, 3, 4, 2, 2, 5, 6.

| Option | Verdict |
|---|---|
| A replicated fence for each client process, from `UNIQ_KEY` and the request id | Exact, but it adds state and a lookup to every message |
| Hold a suspect send, and drop it if the client has closed the socket | A client can time out just after the check, and a paused connection hides the close |
| Ask the client whether it is still there | The answer queues behind the backlog |
| Compare the born time with the node's wall clock | Refuses every send of a client whose clock is behind |
| Compare it with the lowest difference seen on the connection (chosen) | Needs no agreement of clocks. A clock that is set back by over 1.5 s costs 0.5 s of refusals |

A connection that was opened during the pause has no earlier send. A periodic task detects the pause, and for 2 s such sends are
compared with the wall clock. The forwarding sockets close with a reset, so that the kernel retransmits no batch after a partition.

The test still failed once on a busy machine, with one late copy. A send that the node has read just before its pause passes the age
check, and the native producer then retransmitted its batch before the timeout check, which yields for 20 ms after a pause. A unit
test confirmed that path. An expired batch is no longer transmitted, and each send's deadline is 3 s from its born time, not from
its submission. A batch that has reached the leader in time but waits there past that deadline was still not fenced against other nodes; see
[review-rocketmq.md](review-rocketmq.md), also for stopped broadcast consumers and `KEYS`.

### Attempts with less than the default timeout

The independent check still saw 1, 2, 1, 3 at the end of a majority outage. `DefaultMQProducerImpl.sendDefaultImpl` makes up to three attempts
within one timeout, and `sendKernelImpl` gives each a new born time. After a refusal at 2.5 s, the second attempt had 0.5 s, and its node assumed 3 s.
`AbandonedSendTest` reproduced that, and the same with a `sendMsgTimeout` of 200 ms: `before, after, default timeout, short timeout`.

| Option | Verdict |
|---|---|
| Drop a repeated `UNIQ_KEY` on the leader | Misses a retry with a new message object, and loses a reused one |
| A fence on the leader for each client and key | Exact only if it is replicated, which adds a lookup to every applied message. It also refuses a client's concurrent sends of one key through two nodes |
| Derive the call's start from the time in `UNIQ_KEY` | Refuses a message object that is sent again 1.5 to 3 s after its first send |
| Answer a keyed send's refusal after 0.2 s with a code that clients do not retry (chosen) | Two refusals leave the third attempt 2.6 s, and its deadline is now 2.5 s from its born time |
| Transmit no send whose connection has closed (chosen too) | Covers short timeouts, and a second attempt after a broken connection or a slow route query |

Neither recalls a batch that is already in transit. A late copy therefore remains possible, by reading, if an attempt has under 2.5 s for one
of those last reasons and the network also delays its batch between two nodes past that time.

## Decoded sends

The request budget counted frames. A 4 KB frame can hold a 4 MB body, and a batch took about 1 KB of heap for each message.
Charging after decoding does not help, because one read can hold 100 such frames. They now wait undecoded. Round robin among
connections would put a light client behind one batch of each heavy client, so the order is start-time fair queuing by bytes. A
batch is decoded one message at a time. Two relatives had the same fault: copies for the retry topic, and half messages that up
to 128 checks retained while they waited.

With a `memory-budget` of 256MiB, 16 clients with compressible 4 MB bodies, 64 with 1 MB bodies, and 32 with batches of 30,000 messages
each got refusals, and another client's sends all succeeded. The machine was overloaded, so no latency is recorded.

## SQL filters

A slice on the event loop cannot be shorter than one message, and one message can be costly. Conditions therefore leave the loop
when the product of their length and the properties' length exceeds a bound. They take their turn before they read, or a slow
filter would hold the read slots and the fetched messages of all its queues.

## Broadcast consumers

The client starts a queue that is not in its offset file at `maxOffset`. Answering 0 for new queues would misinform tools, and
replay days of messages to a new consumer. The first pull names its group, so the correction is made there. A new consumer asks
for the ends of all queues before its first pull, and one that knows the topic asks only for the new ones. That also recognizes a
restart with an offset file.

A wrong guess: a queue is a successor if no range of its age has index 0. An empty sealed range is removed at once, which made its
sibling in another broker group look new. The test found one replayed message.

## Members with different tags

The client drops foreign tags itself and commits past them, so delivering the union does not help. Preferring the newest
subscription needs an order that all nodes agree on, and `subVersion` changes at every rebalance. Inclusion is such an order, but
only a partial one. Members that another includes are left out of the member list, and the others stop before each other's messages.

## Lock handover

A consumer shuts down by unlocking, waiting for the response, and committing one-way. Flushing commits before each lock covers
only a successor on the same node. Accepting the previous holder's commit needs more replicated state, and can still come after the
successor's query. The adapter instead answers the unlock at once and forwards it 0.4 s later.

## Transaction ids

Applications compare the send result's id with the check's, which the client takes from `UNIQ_KEY`. The native id moved into the
two numbers that a decision repeats: the log position, and the queue offset for the broker group.

## Rolling restarts

`GO_AWAY` makes a 5.x client reconnect to the same address, and no request triggers a route query. A stopping node therefore
withdraws its address and serves on for longer than the clients' 30 s. It cannot see queries that go to other nodes, and silence
does not prove that a slow producer has moved, so it does not end the wait early while such clients are connected.

## Searching `KEYS`

Making `KEYS` the order key would change routing and make messages wait behind transactions. The index has no other field. The
search therefore scans, and samples decide where, so that native topics keep their indexed search. A topic in which only a few
messages, far from both ends, have `KEYS` was still missed.

## Locks in the simulator

The simulator's holders send lock, release, commit and query requests, 15% of them delayed by up to 3 s. One of the first 160 seeds
gave two holders the same queue. A lock kept the sequence of its *last applied* renewal, so a delayed renewal lowered it, and the
delayed release behind it then ended a lock that its holder had since taken again. A paused node forwards exactly that pair. From
format version 2, a lock keeps its highest sequence. A client that restarts with the same id and takes over its own lock therefore
cannot release it early, which costs its successor one lease.
