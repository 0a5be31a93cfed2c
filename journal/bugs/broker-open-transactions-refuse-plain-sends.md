# Open transactions refused plain sends

- **Found by** an independent model that tested the broker. With 61,000 open transactions at 256MiB, a plain send of a `TransactionProducer` failed after 10 s.
- **Cause.** Admission applied the producer group's limit by the session, whatever the batch contained.
- **Fix.** It applies only to a batch with a half message. A plain send behind a refused prepare of the same producer still waits for it, which keeps their order.
- **Elsewhere.** Apply already checked each record.
- **Test.** The last send of `MemoryLimitsTest#openTransactionsOfOneProducerGroupRefuseOnlyThatGroup`.
- **Cost.** The leader reads the record headers of such a producer's batch up to its first half message.
