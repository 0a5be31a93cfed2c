# Stock consumers get timers late after their master fails (partly fixed)

- **Found by:** An independent model's history check, with default client settings.
- **Symptom:** Timers entered their queues in time, but reached push consumers many seconds late after the leader was killed, paused or cut off.
- **The node's part:** A route omitted a node that had stopped answering. The client then sent it no more heartbeats, whose timeout is all that ends
  a pull on a silent connection before 30 s have passed.
- **Fix:** A route lists such a node for 35 s more, at a broker id that no pull uses.
- **Test:** `LeaderOutageTest#routeKeepsAPausedNodeAtAnIdThatNoPullUses`.
- **Cost:** In those 35 s, each round of heartbeats, also that in a consumer's `start()`, waits for the client's timeout.

## What remains

- `PullAPIWrapper.pullKernelImpl` queries the route only if it has no address for the broker. After a failed pull, `DefaultMQPushConsumerImpl` waits 3 s and
  uses the same address. No request that `ClientRemotingProcessor` accepts updates a route, so the client waits for its own query, every 30 s by default.
- A paused process still accepts connections. If it is also the client's name server, the repeated pulls reopen the connection that a query's timeout has
  closed, and `NettyRemotingClient.getAndCreateNameserverChannelAsync` keeps any name server with an open connection. Connections are indexed by the
  address's text, so another spelling in `NAMESRV_ADDR` separates the two.
- Rejected: routes that spell the address differently, because 5.x sends its first heartbeat only if the route's text equals the socket's; and a decoy
  broker without an address, which would make some rebalances query the route, but fail others and confuse tools.
- `LeaderOutageTest#consumerGetsATimerInTimeBeforeItsNextRouteQuery` is expected to fail.
