# epoll or io_uring, and parking or spinning

## Problem

Between a client's socket and its acknowledgement, a send crosses threads at least nine times: network, replica, the follower's
replica, its log writer, its marker writer, and back. A wake-up round trip across cores takes 93 µs on the reference machine. Under
load, the replica thread also makes one system call for each peer read and write.

## io_uring

`socket-transport: io_uring` runs the network threads and the replica thread on Netty's io_uring transport. The client stays on NIO,
because it must need no native library.

- One `io_uring_enter` submits all reads and writes of an iteration.
- A write is submitted only at the next iteration. With epoll, the leader's entry is on its way to the followers while the rest
  of the poll runs; here it waits for that poll.
- Each idle connection holds a receive buffer for its pending read. Buffer rings would avoid that, and were not tried.
- The log is not written through io_uring. Netty has no file operations, and the log needs only one write at a time.

## Spinning

`spin-threads` selects the threads that poll for up to `spin-time` before they block.

| Design | Assessment |
|---|---|
| Poll always | An idle node would use five cores. Not built |
| Poll after every task | An idle replica thread wakes 100 times a second, so 1 ms spins would cost a tenth of a core. Not built |
| Poll only while most recent waits were shorter than `spin-time` (chosen) | A short wait adds 1 to a score, a long one halves it, and the thread spins from a score of 8. Heartbeats never reach that |

A node has five such threads and four cores in the reference set-up, so each iteration of a spin yields the core.

## Failure

With io_uring, `PeerNetworkTest` found that a stopped node's peers saw no disconnection. `ss` showed the sockets of every stopped
event loop still open. That transport closes a socket in several asynchronous steps, and the loop ended before they had finished.
`Sockets.closeEventLoops` now closes the channels first, and waits for them.

## Measurements

[trade-off-runs.md](trade-off-runs.md) has the commands and conditions of these short runs; the host slowed round 2 of `flash-sale`.

| `flash-sale` at 100,000/s | Acknowledgement p50, ms | p99, ms | Delivery p99, ms | Cores, all nodes |
|---|---|---|---|---|
| epoll, parking | 3.7, 8.3, 3.9 | 14.2, 21.3, 15.8 | 16.3, 24.2, 17.5 | 4.7, 4.1, 4.5 |
| io_uring, parking | 5.8, 7.5, 5.3 | 18.2, 18.1, 14.8 | 21.9, 20.9, 16.8 | 4.7, 4.3, 4.7 |
| epoll, all threads spin | 3.2, 6.7, 4.9 | 14.8, 17.9, 19.2 | 17.0, 20.0, 23.1 | 9.4, 7.0, 7.9 |

| One synchronous sender | Sends/s | Acknowledgement p50, ms | p99, ms | Cores, all nodes |
|---|---|---|---|---|
| Parking, concurrent marker | 849; 886; 766 | 0.97, 0.91, 1.12 | 4.3, 4.9, 4.6 | 1.8, 1.8, 1.8 |
| All threads spin, concurrent marker | 958; 1,055; 1,141 | 0.90, 0.81, 0.72 | 3.4, 3.1, 3.5 | 7.2, 7.6, 7.2 |

epoll remains the default. io_uring saved no CPU time, and its median was 1.4 and 2.1 ms higher in the undisturbed rounds, which is
consistent with its delayed writes. It was not measured with thousands of connections.

Parking remains the default. Spinning lowers one sender's median by 0.1 to 0.4 ms for four times the CPU time. Under load it uses 3 to 5
more cores, with no consistent gain. It does stop when the load ends: an idle node used 1.2% of a core, against 1.5% with parking
(one run each).

## Heap corruption when an io_uring event loop ends

`ClientListenerTest` aborted its JVM once, with `tcache_thread_shutdown(): unaligned tcache chunk detected`. A loop that starts and stops
event loops on four threads reproduces that with Netty 4.2.21 alone, which 0.1.0 uses too. From the bytecode, `IoUringIoHandler.destroy`
cancels the eventfd read and frees its buffer without waiting for the read, unless a wake-up is pending. `DrainingIoUringHandler` makes one pending.

| Transport | Result |
|---|---|
| io_uring | Aborts in six of six runs; within a second in the three that were timed |
| io_uring with the workaround | 46,164 cycles without an error |
| epoll, the default | 90,856 cycles without an error |

`SocketTransportTest` is a shorter form of the loop, and was run only with the workaround. The fault has not been reported to Netty.
