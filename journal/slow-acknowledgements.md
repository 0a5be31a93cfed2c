# Throughput at high latency

## Problem

With acknowledgements delayed by 250 ms, a producer at 1,000 messages/s failed 17,055 of 30,000 sends. A batch shared the deadline of
its earliest send, so it closed after 50 ms. It did not count as full, and only two partial batches may be in flight. Throughput was
therefore 100 ms of traffic per round trip. Decisions and timer cancellations had the same fault, with 100 ms and two requests.

## Options

Only the last was built.

- **Count a closed batch as full.** That moves the collapse to a round trip of 1.6 s, and to 50 ms once an overload has shrunk the window to one.
- **Send a partial batch every 50 ms.** It lowers latency on long links, but multiplies the requests of all clients just when the leader is slow.
- **Let a batch grow until it is full, and expire its sends one by one.** A batch that is certainly not stored returns to the buffer
  at a timeout. A send with less than a tenth of its timeout left is not transmitted, because it would fail its whole window.
  A request of decisions lasts until its last item's deadline; with the first one's, every request after an outage would time out in flight.

## Measurements

Three 4-core virtual machines and an 8-core client, 100-byte bodies, default options, 30 s.

| Delay of 250 ms | Offered | Result |
|---|---|---|
| Inside the client, three runs | 100,000/s | No failure; the longest sends took 501, 501 and 507 ms |
| In the network | 100,000/s | No failure, but only about 73,000/s. `ss` showed the socket limited by its send buffer, with 2.9 MB in flight |
| In the network, `tcp_wmem` up to 16 MiB, two runs | 100,000/s | Sustained, after a backlog of 4.6 and 8.9 s while TCP's windows grew |

A process cannot raise its send buffer beyond `wmem_max` without privileges. Several connections per node would avoid the limit, at
the price of reordering batches; that was not tried.

## A paused producer

Three separate faults failed the first sends after SIGCONT. The timeout check ran before the waiting responses were read. A new batch
joined the window behind an expired one. And a batch written to a connection that had closed meanwhile was retried into
`SESSION_EXPIRED`, which leaves its outcome unknown. The last one needs a confirmation of the idle session before the batch. The broker
could instead report how long the session had been idle, but only by remembering removed sessions.
