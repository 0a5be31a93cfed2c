# Producer sessions

## Problem

A producer must pipeline a million messages a second, add no delay for one synchronous caller, keep each key in order through
retries and failovers, and say of every failed send whether it can still be delivered.

Only the chosen design was built. The alternatives below were rejected by reasoning, not by measurement.

## Decisions

**Batching without a linger.** Calling threads encode records into their group's open batch under one lock per producer. The session
sends any batch while fewer than 4 are in flight, and only full ones (256 KiB) beyond that, up to 32. While it waits for a full batch,
a send wakes nobody. A queue of messages to the event loop would put all encoding and checksums on that thread. A lock per group would
need a second mechanism to order sends against those that wait for metadata. The numbers 4, 32 and 256 KiB are not tuned.

**Copying the batch into its frame.** Each attempt copies the records once. Sharing the buffer with the socket would save that copy, but
a paused leader's connection would then hold references to batches that have been retried elsewhere.

**Finding the leader.** Redirects alone fail with a paused leader: followers name it until they elect another, so a client that times
out is sent straight back. A timeout short enough for failover also retransmits megabytes to a leader that is merely slow. Instead,
after 200 ms without a response, the client asks all replicas for their role every 50 ms, and moves only when one claims to lead. While
no leader is known, nothing is transmitted, which is why sends without a majority are *refused* rather than *unknown*.

**A timeout fails the whole window.** Failing only the expired batch would need a fence, then a resend of the applied batches for
their responses, then rewriting and renumbering the others without the failed keys. Failing the window needs only the fence. The cost
is that the younger batches in flight fail before their own timeout.

**Failures are reported only while the window is empty.** The broker rejects a key's successors up to `acknowledgedSequence`, and
at first that looked sufficient. It is not: with m1 rejected in batch 5 and m2 in flight in batch 6, an m3 sent after batch 5's response
is stored, although m2 has yet to fail. So the session stops assigning sequences at a rejection, lets the window drain, and then fails
the key's buffered and blocked sends with it. A key that is rejected continually therefore makes the pipeline drain repeatedly.

**An outage longer than the timeout.** Afterwards, the oldest buffered batch is always within 50 ms of its deadline. With a longer
round trip, it expires in flight and abandons the window, and after the fence the next batch is in the same state. Reading the first
version showed that continuous traffic could repeat this forever. The session now refuses, after each fence, the batches with less
than a tenth of their timeout left. `ProducerFailureTest` has the scenario.

**New topics.** `createTopic` could wait until every group has the topic, but then one dead group would block it. Instead, a client that
cannot find a topic in a broker's metadata asks the controller, and the group answers `METADATA_STALE` until it has caught up.

## Measurements

One group of three nodes on the 32-core machine that also ran the client, Java 25, no consumers. Unrelated builds and load tests
kept the load average between 50 and 110, so these are lower bounds, and the latency says little about the client.

| Measurement | Runs |
|---|---|
| One thread, `sendAsync`, 3 million keyed 128-byte messages, 64 queues | 1,127,000 and 1,059,000 messages/s, with 1.1 µs of client CPU per message. The third run filled the 2 GiB disk budget and was refused with `DISK_FULL`. |
| One synchronous caller, 5,000 sends | p50 2.0, 2.0 and 2.4 ms; p99 8.5 to 11 ms |
| `pomelo produce`, 2 million lines of about 56 bytes, JVM start included | 5.7 and 5.7 s: 350,000 lines/s |
| Longest send when the leader gets SIGKILL | 230 and 248 ms |
| Longest send when the leader gets SIGSTOP | 1,087, 1,043 and 973 ms |
| From the new leader's election to the acknowledgement, in those five failovers | 25 to 72 ms |

`pomelo produce` refused a 3 GiB line with a 400 MiB heap, and sent the following ones.

## Open

- The cost of leader probes with 10,000 clients in one election is not measured: each client sends up to 60 small requests a second.
- A send to a topic that was deleted and created again is refused, not routed again, until the client has refreshed its metadata.
