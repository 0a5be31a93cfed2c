# Remoting tests that each failed once on a loaded machine

- **Found by:** full builds that shared their machine with other work.
- **`ExtremeOperationsTest`, fixed in the test:** the client's log shows that it closed its own connection at a send's timeout. That failed another
  thread's route query, which `MQClientInstance` wraps in an `IllegalStateException`. The test accepted the same exception unwrapped, and now unwraps it.
- **`AbandonedSendTest`, cause inferred:** it failed after 4 s, which fits a client that closes its connection to a suspended node at another request's
  timeout. `MasterSelector` can name a follower as the master, and the test suspends the followers. It now waits until the route names the leaders.
  The client's log is lost, and the failure was not reproduced. That wait once timed out; by inference, because a producer never contacts a leader that its
  route avoids. It now sends the leader a request. `MajorityLossTest` once killed the follower that its route named, and has the same wait.
- **`RequestSequenceTest`, cause partly known:** three other small sends were refused by the same node in one second, each after 2.0 s. A running event
  loop refuses at 1.6 s, so the loop had stalled, while the test pool had at least 71 threads. Refusing is then correct, because a request does not state its timeout.
  The refusal wrongly named buffer space, and now does so only if the budget is exceeded. `SendScheduler` and its limit were already in 0.2.0.
- **Common cause, fixed:** the tests were configured to run ten at once, but JUnit's fork-join pool added a thread for each blocked one, and ran them all. In one build at a
  load average of 100, eight timed out in their first 25 s. They now use a pool of the configured size.
- **Stalls measured:** stack samples of six nodes on three cores showed stalls of up to 1.35 s, nearly all while a node initialized Jackson for its
  first route. Whether that was the stall in the failed build is unknown.
- **`FieldParityTest.retryAndDeadLetter`, one cause fixed:** see [remoting-repeated-copy-restarts-attempts](remoting-repeated-copy-restarts-attempts.md).
  It still fails if a node stalls for 2.5 s during the first send-back, because the consumer's own copy then has another delay level.
- **`SilentProducerTest`, fixed in the test:** the silent member got 69 checks instead of at most 64, in a run of 41 s. The "healthy" member answered nothing until all 200 half messages were stored,
  so by inference its own checks timed out meanwhile. It now answers from the start. With a uniform choice of members, the test still fails, with 111 checks.
- **`OptionalFeatureScenarioTest.consumerWritesTraceRecords`, fixed in the test:** the client's log shows that it had its queues a second before its trace producer started.
  `DefaultMQPushConsumer.start` registers the trace hook last, so a waiting message can be consumed without a trace. The test now sends after `start()`.
