# Stock consumers get timers late after their master fails (partly fixed)

- **Found by:** An independent model's history check, with default client settings.
- **Symptom:** Timers entered their queues in time, but reached push consumers many seconds late after the leader was killed, paused or cut off.
- **The node's part:** A route omitted a node that had stopped answering. The client then sent it no more heartbeats, whose timeout is all that ends
  a pull on a silent connection before 30 s have passed.
- **Fix:** A route lists such a node for 35 s more, at a broker id that no pull uses.
- **Test:** `LeaderOutageTest#routeKeepsAPausedNodeAtAnIdThatNoPullUses`.
- **Cost:** In those 35 s, each round of heartbeats, also that in a consumer's `start()`, waits for the client's timeout.
- **Second fix:** [Stable addresses](../stable-addresses.md), with which client 5.5.1 was at most 2.5 s late. Client 4.9.8 still waits for 30 s, which [no node can change](../stable-addresses.md#client-498):
  `StableAddressTest#client4RepeatsItsPullsWhenTheProxyClosesItsConnection` is expected to fail.

## What remains without a proxy

- `PullAPIWrapper.pullKernelImpl` queries the route only if it has no address for the broker. After a failed pull, `DefaultMQPushConsumerImpl` waits 3 s and
  uses the same address. No request that `ClientRemotingProcessor` accepts updates a route, so the client waits for its own query, every 30 s by default.
- A paused process still accepts connections. If it is also the client's name server, the repeated pulls reopen the connection that a query's timeout has
  closed, and `NettyRemotingClient.getAndCreateNameserverChannelAsync` keeps any name server with an open connection. Connections are indexed by the
  address's text, so another spelling in `NAMESRV_ADDR` separates the two.
- Rejected: routes that spell the address differently, because 5.x sends its first heartbeat only if the route's text equals the socket's; and a decoy
  broker without an address, which would make some rebalances query the route, but fail others and confuse tools.
- `LeaderOutageTest#consumerGetsATimerInTimeBeforeItsNextRouteQuery` is expected to fail.

## Measurements

Three nodes and 20 or 30 push consumers shared four cores of a loaded machine. The consumers' starts were spread over one route interval, and a timer fell
due every 0.2 s. A cell has the range of the consumers' largest delays in one run. "Stalled" consumers still lacked timers after at least 70 s.
The recommended settings are those of [the client settings](../../docs/developers/rocketmq.md#client-settings).

| Leader | Client | Settings, consumers | Before | After |
|---|---|---|---|---|
| Killed | 5.5.1 | Default, 10 | 2.1 to 29.2 s | 2.1 to 29.2 s |
| Killed | 5.5.1 | Recommended, 10 | 1.1 s | 1.2 s |
| Paused | 5.5.1 | Default, 10 | 14.0 to 32.6 s; 4 stalled | 6.1 to 30.6 s; 4 stalled |
| Paused | 5.5.1 | Default with `localhost` in `NAMESRV_ADDR`, 20 before and 10 after | 12.5 to 59.7 s | 8.2 to 32.5 s |
| Paused | 5.5.1 | Recommended, 10 | 2.2 to 2.7 s | 2.1 to 2.6 s; one 5.3 s |
| Paused | 4.9.8 | Default with `localhost`, 20 | 32.1 to 69.3 s; 4 stalled | 6.0 to 35.0 s; 4 stalled |
| Paused | 4.9.8 | Recommended, 10 | 2.2 to 3.1 s; two 38 s | 2.1 to 2.5 s; one 14.5 s |

The outliers after the fix, and the stalls of 4.9.8, were not examined. A cut-off leader was not measured again.
