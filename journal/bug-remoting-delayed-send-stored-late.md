# A send that was 7 s in transit was stored behind its key's later ones

- **Found by:** an independent model that tested Remoting clients. 14 of 21 keys were out of order.
- **Cause:** `SendAge` sees one connection. It took a lasting delay for a step of the client's clock, and gave a connection's first send the age 0.
- **Fix:** from format version 3, apply keeps each producer's latest born time, and refuses an attempt that is older by more than its timeout. Both
  times come from the client's clock. The same connection or a higher request id shows a step of that clock instead. It covers Remoting clients, and
  gRPC clients for Java and Node.js.
- **Rejected:** a margin of 1.5 s would refuse sends that have only waited for an election.
- **Open:** a Remoting request does not state its timeout, so one with under 2.5 s left can still be stored behind its successor. The born time of
  other gRPC clients can precede the call, so only deduplication protects them.
- **Test:** `SendAttemptTest`, and `RepeatedSendTest.attemptThatArrivesAfterItsTimeoutIsNotStored`;
  `attemptWithAShortTimeoutIsNotStoredBehindItsSuccessor` is expected to fail. The reproducer then found 0 of 21 keys out of order.
- **Cost:** a send with a longer timeout is refused once another thread's send of 2.5 s later is stored. A gRPC client that sets its clock back and
  reconnects at once can be refused for up to 2 minutes.
