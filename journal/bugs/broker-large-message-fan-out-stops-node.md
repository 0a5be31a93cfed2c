# Large messages to many consumer groups exhausted direct memory

- **Found by** an independent model that tested the broker. At 256MiB, eight messages of 4 MiB to 300 consumer groups stopped one or two nodes.
- **Cause.** A drained connection was writable whatever the shared budget had used, and each got its own copy of the record.
- **Fix.** `DeliveryLimiter` stops large deliveries at four times that budget, and then gives each connection one large frame in turn.
  Cached records of up to 16 KiB still pass. At the limit, a connection that reads nothing for 2 s is closed.
- **Rejected.** Sharing the record between frames does not help disk reads. Making connections unwritable would also stop small messages, keep-alives and assignments.
- **Elsewhere.** Fetches wait for the same memory. The sockets of the RocketMQ and gRPC adapters have their own budgets, which were not examined.
- **Tests.** `StreamDeliveryTest#onlyLargeRecordsWaitForDeliveryMemory` and `ClientListenerTest#largeDeliveryWaitsUntilStalledClientsLoseTheirMemory`.
  On real processes, all 2,400 deliveries arrived.
- **Cost.** While stalled connections hold the whole limit, other clients' large messages and disk reads wait 2 to 4 s, and again for each further set of them.
