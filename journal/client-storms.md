# Many clients, and large bodies

Unless stated otherwise, the nodes and the generators shared one 8-core virtual machine.

## Waiting for a leader

Each client asked every replica for its role 20 times a second, and reconnected to a dead node as often. A backoff on the probes would
add its length to every failover. Instead a replica holds a probe until its term or leader changes, for at most 700 ms. Only
connections back off. They are delayed and not refused, so that no caller needs a backoff of its own.

The CPU use of one process with 2,700 clients, on its own machine, is 0.7 to 1.0 cores at one send a second each. With two of three nodes down:

| Version | Cores |
|---|---|
| Release 0.1 | 2.3 to 2.6 |
| Held probes, and reconnection every 0.5 to 1 s | 1.8 to 2.4 |
| And a node that is down is tried every 3 s while another answers | 1.1 to 1.5, mostly timers |

Probes were thus the smaller part: failed connections cost more.

## 10,000 clients starting at once

| Version | Failed sends | Messages/s | Most descriptors of a node |
|---|---|---|---|
| Release 0.1 | 13,290 | 41,948 | 11,357 |
| Held probes, backoff and relays | 18,754 | 21,630 | 15,486 |
| And an allowance for the event loop's lag, four runs | 0 | 43,395 to 48,411 | 10,104 |

The nodes were the first suspect, but they were half idle, and with the generators on machines of their own no send failed. The
clients' event loops were seconds behind, so their timers fired before their sockets were read. They took that for silence, hedged,
probed and reconnected, and ran out of ports. Looking for relays made it worse. Each threshold of silence now grows by ten times the
lateness of the timer that checks it.

## 1 MiB bodies

Release 0.1 ran at 45 to 70 messages/s in four runs, with one busy core on the leader. The window had been suspected. Thread dumps
showed the network thread allocating unpooled buffers in `ByteToMessageDecoder`: decoded frames stayed in a connection's buffer,
which grew past the pool's chunk size, and was then mapped and copied whole at each growth. The peer port had the fix already.
Six runs with the newer admission and producer, but without this fix, reached 223 to 611 messages/s, so the fault depends on timing;
`RequestDecoderTest` shows it directly. With the fix, four runs reached 410 to 606.
