# A send that was 7 s in transit was stored behind its key's later ones

- **Found by:** an independent model that tested Remoting clients. 14 of 21 keys were out of order.
- **Cause:** `SendAge` sees one connection. It took a lasting delay for a step of the client's clock, and gave a connection's first send the age 0.
- **Fix:** from format version 3, apply keeps each producer's latest born time, and refuses an attempt that is older by more than its timeout. Both
  times come from the client's clock. The same connection or a higher request id shows a step of that clock instead. It covers Remoting clients, and
  gRPC clients for Java and Node.js.
- **Fix for shorter timeouts:** a Remoting request does not state its timeout. Apply also keeps the latest born time of each producer's key or queue,
  and refuses an attempt that is over 0.1 s older. That can be a concurrent call, so `AttemptVerifier` probes the connection, which
  `NettyRemotingClient.invokeSync` closes at a timeout. If the client answers, the node stores the attempt again, and also the key's other calls that
  failed with it.
- **Rejected:** a margin of 1.5 s would refuse sends that have only waited for an election. A short limit for the whole producer would refuse all
  sends of a slower path, and each refusal drains the node's producer session. For that reason an answered probe also suspends the key's check for 10 s.
- **Batches, fixed:** a batch whose messages have one key, or none, now has that scope too. `batchOfOneKeyIsNotStoredBehindItsSuccessor` failed before.
- **Batches of several keys, fixed:** each item has the scope of its own key. If the client answers the probe, the node stores only the refused items again; otherwise the
  batch's outcome is unknown. `batchOfSeveralKeysIsNotStoredBehindItsSuccessor` failed before, and `partlyOvertakenBatchOfAWaitingClientIsStoredOnce` guards the repetition.
- **Open:** only the limit of 2.5 s applies to a send whose thread was interrupted, and `interruptedSendIsNotStoredBehindItsSuccessor` is expected to fail.
  `NettyRemotingClient.invokeSync` then closes nothing, so the requests equal those of `overtakenCallsOfAWaitingClientAreStored`. No node can refuse only the former. The born time of other gRPC clients can precede the call, so only
  deduplication protects them.
- **Test:** `SendAttemptTest`, and in `RepeatedSendTest` `attemptThatArrivesAfterItsTimeoutIsNotStored`,
  `attemptWithAShortTimeoutIsNotStoredBehindItsSuccessor` and `overtakenCallsOfAWaitingClientAreStored`. The reproducer then found 0 of 21 keys out of order.
- **Cost:** 8 more bytes of log for each attempt, and a second table of up to 0.8 MiB in a checkpoint; throughput was not measured. A client that answers
  no probe learns of a refusal only at the send's deadline. A gRPC client that sets its clock back and reconnects at once can be refused for up to 2 minutes.
- **Suspension and eviction, fixed in 0.4.0:** the refusal has its own code, `ATTEMPT_OVERTAKEN`, which fails no other send and drains no session, so the suspension is gone.
  An evicted key is folded into one entry for its client, and an attempt behind that is probed. `concurrentCallDoesNotSuspendTheOrderOfItsConnection` failed before;
  `AttemptTrackingTest#attemptIsNotStoredBehindASendOfAnEvictedOrderScope` covers the eviction. A client is still forgotten after 16,384 other clients, or 2 minutes.
- **Proof for the interrupted send** (apache/rocketmq 0f3e45a16f): `NettyRemotingAbstract.invokeSyncImpl` waits in `CompletableFuture.get`, and catches only `ExecutionException` and
  `TimeoutException`. `NettyRemotingClient.invokeSync` closes the channel only for the two exceptions that those become, and `DefaultMQProducerImpl.sendDefaultImpl` rethrows an
  `InterruptedException`. So an interrupt sends no byte. History 1: a thread sends A, is interrupted, and sends B through another node, which overtakes A. History 2: two threads
  send A and B. The nodes get the same requests and probe answers in both. The first needs A refused; refusing it in the second fails a valid send without any fault, and no
  node can tell them apart. The application of the first has no result for A, and can avoid the case by not interrupting a send.
- **Tried for the interrupted send:** refusing every overtaken send with a retryable code. Without any fault, a 5.5.1 producer with eight concurrent sends of one key and two broker groups
  then failed 412 of 1,000 asynchronous sends, which the client does not repeat, and 2 of 1,000 synchronous ones (one run). It was reverted.
- **Proof for a timeout without a close:** `invokeSync` closes the channel only with `clientCloseSocketIfTimeout`, and only if over 0.1 s or over a quarter of the attempt's time was left
  once it had connected. Otherwise the same two histories apply.
- **A shared producer, fixed:** twelve threads shared one producer with a timeout of 3 s, none was interrupted, and a leader was paused. One key was stored
  as 121, 120, in 1 of 6 runs. Its sender continued after failures, and 120 had no earlier copy, so its call cannot have been acknowledged. The cause is inferred, since
  that run recorded no born times: one thread's timeout closes the shared connection, and the other threads retry with only milliseconds left. Such a retry is under 0.1 s
  older than its successor. `retryAtTheEndOfItsTimeoutIsNotStoredBehindItsSuccessor` replays that, and was an expected failure. From format version 4 there is no margin: any attempt
  behind a later one of its key from another connection is probed, and request ids order those of one millisecond. Concurrent calls of a key that overtake each other thus
  cost a probe and a second commit, which was not measured. The scope of a message without a key now includes its broker, since a move puts equal queue numbers into one group.
