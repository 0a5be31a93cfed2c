# Stable addresses for stock clients

## Problem

A stock client keeps an address until its next route query, 30 s later, and waits on a silent connection for its long poll's timeout. No
request makes it do either sooner, so timers were up to 35 s late after one fault: see the bugs of [Remoting](bugs/remoting-timers-wait-for-route-query.md)
and [gRPC](bugs/grpc-simple-consumer-waits-for-silent-node.md) consumers. A dead node cannot close its connections or keep its address alive, so a proxy must.

**Invariant.** An address in a route leads to a node of that address's broker group that reaches a majority, within 1.5 s of any one fault.

| Meets | Result |
|---|---|
| A failover | The survivors pass their checks during the election, because they hear each other's vote requests. `ElectionTest` |
| A node's return | The proxy closes the substitute's connections. Otherwise members that connect later would see another member list at the same address |
| A stopping node | It answers 404, so it keeps its connections and gets no new ones |
| A replacement, an added group | The check names the address's node, and any node of another group fails it. Clients before 4.9.5 name no broker, and would read that group's queues. With a spare, the file lists all nodes for each address, since a replaced node can join any group; `add-group` rewrites it. A replaced node's address stays with its former group |
| A removed group | Its nodes [keep passing](bugs/history-remove-group-cuts-off-proxy-clients.md), and forward |
| A reload | It [closes all connections](bugs/history-proxy-reload-disables-failover.md) |
| A transaction, a timer, a lock, a reset, a move | As after any reconnection: their state is in the log |
| A full disk | The node still forwards, so it passes |
| Mixed versions | Each node reports its own address, so nodes change one at a time |
| Clients | `StableAddressTest` of both protocols. Native clients use no proxy |

## Options

| Option | Assessment |
|---|---|
| One address for each group | A consumer's heartbeats would reach one node. The others would not know the members after a failover, a majority could not agree that a member is silent, and pulls could not move to followers. Not built |
| One address for each node, with the rest of its group as backups | Chosen. Routes keep their form, and only the advertised address changes |
| `/readyz` as the check | It fails on all nodes during an election, and would close every connection |
| Holding connections in the proxy while no node is up | It would avoid gRPC's reconnection backoff, but could deliver a send long after its timeout. Not built |
| The PROXY protocol | Would keep the clients' hosts, but needs a list of trusted proxies. Not built |

A simple consumer's route has a readable queue for each group whose stable address it lists. A node ends its polls at once while it cannot reach
a leader of the topic, so the consumer [reaches both sides](bugs/grpc-partly-isolated-node-keeps-simple-consumer.md) of a partition. The cost without a fault
is that a message of another node's member is lent only after 0.5 to 1 s.

## Measurements

Seconds from the fault until the last of 8 or 16 timers, which were sent and due right after it, in the two `StableAddressTest`s with HAProxy 2.6.12.
The nodes, the proxy and the clients shared three cores of a busy machine. Each figure is one run, for the slower of two consumers.

| The node, which leads, is | Remoting 5.5.1: concurrent and orderly | gRPC 5.2.2: simple and push | Without a proxy |
|---|---|---|---|
| Killed | 1.2, 1.2 | 2.7, 3.6, 2.8 | Remoting: up to 29 |
| Paused | 2.3, 2.2 | 3.5, 3.8 | Remoting: 31, or stalled. Simple: until it resumes |
| Cut off from its peers | 2.5, 2.5 | 3.7, 4.1 | Simple: 4.9 |
| Back again | 1.0 to 1.1 | 1.1 to 4.2 | |
| Cut off from another group, with its whole group | | 2.9, 5.1, **5.3** | Simple: until the partition ends |

The gRPC figures are mostly the lease of the failed node's member, 2.7 s, and the first start of the substitute's adapter. The last row had six nodes on the three cores.

Its slow runs had a cause in the product. A consumer's first poll at a node on the side without the controller waited 2.5 s for the latest metadata, and that node's new member then waited another 2 s for the same.
With timestamps in the adapter, one such run had the member at 2.5 s, its first message 2.05 s later, and the last timer at 5.0 s. Seven runs took 2.8 to 5.0 s, two of them above 4.5 s.
A node's member now starts from the cached metadata, which the poll has just refreshed. `EmbeddedMemberScenarioTest` failed without that. Seven runs then took 0.7 to 3.1 s, on the same busy cores.

## Client 4.9.8

No node can end this client's wait after a FIN. From its source:

| Fact | Where |
|---|---|
| Waiting pulls fail early only in `failFast`, whose only caller is the handler of the client's own `close`. There is no handler of `channelInactive` | `NettyRemotingClient.NettyConnectManageHandler` |
| The client closes a channel after a read error such as a reset, an undecodable frame, or a synchronous request's timeout. All need a channel that is still open; the next request replaces a closed one without `close` | `NettyDecoder`, `invokeSync`, `createChannel` |
| Otherwise a pull ends 31 s after it was sent, and a queue has one pull at a time | `scanResponseTable`, `DefaultMQPushConsumerImpl.pullMessage` |

A killed or paused node can send neither a reset through the proxy nor a frame. The substitute hears from the client only at its next offset report, up to 5 s later, which is already too late.
It could then complete a lost pull by guessing its `opaque`, since responses are matched across channels, but a wrong guess fails another request, such as a send. Answering idle pulls with an error would leave none waiting,
but delays each message by up to 3 s and does not help a busy queue. So this needs a proxy that resets its clients' connections. Only HAProxy 2.6 was tried.

## What failed

- **Client 4.9.8** fails its waiting pulls only if its own side closes the channel, as after a reset. After a FIN they wait for 30 s. HAProxy 2.6 sends a FIN first, also
  with `option nolinger`, `abortonclose` or `timeout client-fin`, whether the node sent a FIN or a reset or was marked down. With a heartbeat timeout of 1 s and a paused node, the proxy's FIN
  can precede the client's own close, so a proxy can make that case worse.
- The gRPC adapter and its TLS library were loaded on virtual threads, which kept the carriers that HTTP requests need. The substitute then failed its checks for 1 s
  when its first client arrived. They now load on platform threads.
- On a secured cluster, the same checks failed a node after a pause of only 0.5 to 0.6 s, because HAProxy limits a TLS handshake to one interval of 200 ms. Five such checks must now fail,
  which took 1.07, 1.11 and 1.24 s in three pauses. Stock clients were not run through the proxy of a secured cluster, or through a replacement.
- The retry delay of 5.5.1 was expected to be 3 s, which would have left a margin of 0.5 s. It repeats a pull after about 1 s.
