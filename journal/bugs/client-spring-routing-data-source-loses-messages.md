# A data source that routes by thread lost every message

- **Found by:** an independent model that tried to break the fixes of the client.
- **Symptom:** With a database for each tenant, 3 of 3 orders committed and their messages were rolled back.
- **Cause:** [Deciding from the committed row](client-spring-delivers-rolled-back-postgres-order.md) moved the read to another thread.
  Release 0.2.0 lost such a message only if a check decided it.
- **Fix:** `DatabaseGuard` compares the URL, catalog and schema of the transaction's connection with those that another thread gets, and
  `send` refuses a difference.
- **Test:** `OrderFlowTest.sendIsRefusedIfOtherThreadsGetAnotherDatabase`.
- **Elsewhere:** The starter's threads no longer inherit thread-local values.
- **Attempts and cost:** At first only the manual excluded this set-up, which left a silent loss. The starter now opens one connection when
  it starts.
