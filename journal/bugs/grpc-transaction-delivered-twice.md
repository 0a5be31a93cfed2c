# One gRPC transaction was delivered twice after a 4 s outage

- **Found by:** An independent model that tested producers. After a pause of both followers, 6 of 758 committed transactions arrived twice.
- **Cause:** A retry after 3.5 s opens its own transaction, because a check could roll back the first. A later check then committed the first too.
- **Fix:** Storing that retry rolls back the first transaction, which its client has abandoned. Only gRPC clients generate an id for each call, so this excludes Remoting.
- **Rejected:** Sharing the transaction at any age would let a check that is already under way roll back a committed order.
- **Test:** `SendAttemptTest#lateRetryRollsBackItsFirstTransactionOnlyIfNoOtherCallCanHaveItsId`.
- **Cost:** A third value of one byte in command 232.
- **Open:** A retry without a key that reaches another group opens a second transaction there, and a check commits the first too.
  `CrossGroupRetryTest#repeatedHalfMessageHasOneOpenTransaction` is expected to fail. [Node.js](retried-stock-send-stored-twice.md) is open too.
- **Failed attempt:** Before it relayed a check, the node searched all groups for a later message with that id, and then rolled the checked one back. One transaction remained of the call, but the node also
  rolled back another client's acknowledged transaction with the same id and content. [Such sends occur](grpc-distinct-sends-deduplicated.md), and a record lacks the client id.
- **Not tried:** Storing the call id in the record, after which each check would still scan the topic's later messages, and need all groups. Keeping half messages with one group would fail their sends during its outage.
- **Narrowed in 0.4.0:** [attempts are related in apply](../send-attempts.md). The first attempt of the reproducer was never acknowledged, so it is now rolled back without a check, in whichever group it lies, also for Node.js.
  `AttemptTrackingTest#halfMessageIsRolledBackOnlyIfItIsNeverAcknowledged` and `#halfMessageIsCheckedOnlyAfterItsAcknowledgement` show that. The expected failure remains, since its first attempt is acknowledged.
- **Proof for the rest** (apache/rocketmq-clients 4dc481dc): `ProducerImpl.send0` repeats the same `PublishingMessageImpl` after any failure, and the attempt number is only logged. Let group A acknowledge
  attempt 1, let that response be lost, and let A lose its majority. Attempt 2 reaches group B, which cannot ask A. If B refuses, one group's outage fails sends without a key. If B stores it, the
  client commits it, and A later checks attempt 1. The checker gets the same message id and content for both, and answers *commit*. For Node.js, A cannot take B's equal message for the same call, by
  [history 2](retried-stock-send-stored-twice.md), so no fix exists.
- **Not built, for the other clients:** their call id is unique, so A could ask every group for it before each check of a transaction without a key. All such checks would then wait for any
  group's outage, and each group would have to keep its call ids for as long as another can be down. That trades a rare duplicate of a committed message for stalls and unbounded state.
