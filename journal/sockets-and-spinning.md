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

```sh
benchmarks/trade-offs default io-uring spin spin-replica spin-log spin-network -- flash-sale --rate=200000
benchmarks/trade-offs default io-uring spin -- benchmarks/workloads/synchronous.yaml --saturate
```
