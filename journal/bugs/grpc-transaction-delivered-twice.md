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
