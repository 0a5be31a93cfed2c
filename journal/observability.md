# Metrics and the console

The replica thread limits a group's rate, and a commit crosses four of its polls. Observation therefore had to add no work per
message, no step over 0.2 ms, and nothing to a node that nobody observes. All figures are single runs on a busy 32-core machine.
The rejected options were reasoned about, not built.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Recording | Plain fields and 23-bucket arrays on the replica thread, updated once for each batch. The Prometheus library only formats them, and reads the JVM's metrics. | A metrics registry in the core: atomics, shared state in the simulator, and classes to load at every start. |
| Consumer lag | Summed at scrape time by the code behind `LIST_SUBSCRIPTIONS`. | A running total: work for each message and subscription, and a second definition of lag to keep right through expiry, resets and splits. |
| Lag labels | The consumer group, for at most 200 groups. | Group and topic: 3,600 series for `flash-sale` instead of 12, and no bound. |
| Timer lateness | A gauge of the earliest pending timer. It misses a burst between two scrapes. | A histogram for each fire command: one timer that is sent with a past due time would mark its whole command as late. |
| Chart history | In the browser, from differences of cumulative samples. A new page starts with empty charts. | A ring buffer on each node, which needs a timer on idle nodes. |
| Other nodes' metrics | Part of the `GET_NODE_HEALTH` response. | The browser scraping each node, which needs CORS, a weaker Content Security Policy, and a tunnel for each node. |
| Console queries | A new client for each query, with the caller's credential. It costs connections and a metadata fetch, and TLS handshakes on a secured cluster. | One client with the node's identity: a second copy of the permission rules, and a search that continues after its timeout. |
| HTTP server | Netty, which the node has loaded, with its TLS contexts. | The JDK's server, whose threads start when it binds. |

## Changes to existing code

- `LIST_SUBSCRIPTIONS` summed 16,384 queues in a page, and never divided a subscription, however many queues it had. A page now ends
  after about 1,024 queues, also inside a subscription. That takes over 100 round trips for `flash-sale`.
- `describeGroup` kept a row for each queue, and an index of all queues of the cluster. Inside a node, a young collection would
  copy both. It now keeps a bounded heap of the queues with the highest lag.
- The logs of 45 benchmark nodes had about eleven lines each, and none that repeats under load except one for each compaction. Two
  lines of each new node reported the replay of an empty log, and connection errors included a system call's name and the address twice.
  Both are gone.

## Page load times

From the start of the navigation until the data is rendered, in headless Chromium, on unsecured nodes with 30,000 queues.

| Page | `ConsoleTest`, 256 MiB nodes | `flash-sale` at 10,000 messages/s |
|---|---|---|
| Overview | 70 ms | 174 ms |
| Topics | 354 ms | 308 ms |
| Consumers | 161 ms | 264 ms |
| One consumer group | 267 ms | 396 ms |
| Transactions | 80 ms | 228 ms |
| Timers | 466 ms, as the node's first HTTP request | 221 ms |
| Order timeline | 185 ms | 252 ms |

## Cost

`OBSERVE=1 benchmarks/run flash-sale --rate=10000`, unpinned, with 20 s of CPU samples at 1 ms on the leader, which also served the console:

| Work | CPU time in 20 s |
|---|---|
| Replica thread: lag totals, in about 1,400 pages | 25 ms, or 0.02 ms a page |
| Replica thread: one group's queues and members | 18 ms |
| Replica thread: transactions and timers | 21 ms |
| Replica thread: health and metric samples | 5 ms |
| Recording sends and syncs | 18 ms |
| HTTP, query and client threads | 441 ms |

That is 0.4% of the replica thread's time, and 0.026 cores in all, without JIT compilation and garbage collection. It does not show the
effect on the highest sustainable rate, which needs alternating runs on a quiet machine.

Just after the start, a 256 MiB follower with an unused HTTP port had 175 MiB resident, and one with `http-port: none` 177 MiB; both had
41 threads. Twenty scrapes raised the first to 250 MiB briefly. It had 211, 215 and 222 MiB, and 110 descriptors each time, after three
rounds of back-to-back console queries.

## Mistakes

- The first connection limit refused new connections. Then 256 idle sockets, which need no credential, would fail the liveness probe
  and have the node restarted. The least recently used idle connection is now closed instead.
- The benchmark's observer asked for the consumer group `stock`, but the generator prefixes its names. The most expensive page returned
  404, and would have been missing from the cost. The observer now looks the name up, and the summary line counts failed requests.

## Cost on d648d8c3

`benchmarks/run flash-sale --body-size=256B --rate=50000 --warm-up=60s --duration=30s --drain-timeout=2s`, alternating on three 8-core machines that the
nodes shared with the generator. The disks received 67 to 74 MiB/s. Each cell has the nodes' µs a message, and the steal time in percent.

| Machine | Plain | `OBSERVE=1` | `--secure` |
|---|---|---|---|
| 1 | 27.4 (10), 28.9 (14), 31.8 (17) | 32.4 (17), 26.5 (3), 29.0 (7) | 37.0 (16), 35.5 (30), 28.8 (9) |
| 2 | 32.0 (32), 29.9 (7), 28.9 (7) | 32.7 (34), 30.2 (5), 26.3 (2) | 34.3 (8), 33.5 (6), 28.7 (3) |
| 3 | 22.1 (1), 25.3 (7), 29.8 (24) | 26.7 (28), 31.5 (13), 29.2 (16) | 27.0 (9), 29.7 (9), 31.0 (13) |
| Mean | 28.5 | 29.4 | 31.7 |

Most runs of all three kinds missed the latency limits. The CPU time follows the steal time more than the observer.
