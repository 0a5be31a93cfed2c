# RocketMQ clients under overload and in partitions

## A leader that clients cannot reach

A stock client sends only to the master of its route, and every route named the leader. In a partition of 15 s between the clients and
the leader, the [independent check](independent-check.md) saw sends fail and timers wait for all of it. Every node already forwards
requests, so the problem is only to name the right master. Only the chosen option was built.

| Option | Assessment |
|---|---|
| The node that answers the route query names itself | It cannot speak for other broker groups, and two thirds of all sends would take an extra hop |
| The leader steps down when its clients fall silent | One host would move the leadership for all |
| Use heartbeats as the signal | They are 3 to 30 s apart, and a producer's name server connection carries no client id |
| Each node probes silent hosts, and routes depend on the host's address | Chosen. It costs two probes a second for each idle host |

The probe is `GET_CONSUMER_STATUS_FROM_CLIENT` for a consumer group that does not exist. With route queries, heartbeats and the API timeout
at 1 s, `UnreachableLeaderTest` had its first successful send after 3.1 and 3.2 s and its timer after 4.3 and 3.3 s, with clients 5.5.1
and 4.9.8, in one run each. The first figure is the 3 s timeout of the send that was in flight, which no server can shorten.

The first version counted a new connection as a sign of life. The test's proxy completes handshakes during the partition, as a load
balancer would, and no send succeeded in 70 s. Only data counts now.

A host that only produces does not reconnect to the leader unless that is one of its name servers. It then stays on the follower, at the cost of one hop.

## The backlog of pulls

[PullOverload.java](../experiments/rocketmq-overload/PullOverload.java) offers 600,000 native sends/s of 256 B to 16 queues, beside four
groups of stock push consumers. Every twentieth message is a timer of 8 s. The nodes had four cores each, on a 32-core virtual machine.
Each row is one run.

```sh
./mvnw -q -f experiments/independent-check/pom.xml
bin/pomelo cluster start --directory DIRECTORY --base-port 7600 --pin-cpus 4 --memory-budget 4GiB --disk-budget 6GiB
java -cp 'target/pomelo/lib/*:experiments/independent-check/target/dependency/*' \
  experiments/rocketmq-overload/PullOverload.java 7600 16 600000 24 0
```

| What counts as the node's delay | Acknowledged/s | Delivered/s, of four times that | Timers |
|---|---|---|---|
| Nothing, as in 0.2.0 | 600,000 for 18 s | 350,000 | None arrived in 24 s |
| Growth of the age since the store time, while a pull takes 5 ms or more | 200,000 to 1,270,000 | Up to 550,000 | None arrived in 24 s |
| Growth of the age since the apply, while the node takes over half of the time between pulls | 205,000 to 361,000 after 3 s | 805,000 to 1,380,000 | At most 1.8 s late in 18 s |

The second row passed its unit tests. By calculation, a saturated adapter answers 64 pulls in under 5 ms each, and a store time includes the
sender's own wait for admission. Both later rows also reuse the leader's confirmation of a queue's end for up to 1 s; that was not measured by itself.

The third rule at first counted a client that pulled one offset again and again. One compatibility test does that, and other tests'
sends timed out beside it. Repeated offsets, waits for the client's connection and SQL filters outside the cache no longer count.

All RocketMQ producers of one node share a producer session, and so one share of the leader's fair queue. `SendScheduler` divides it among their connections.
