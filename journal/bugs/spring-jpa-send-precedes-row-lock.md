# With JPA, a message was stored before its row was locked

- **Found by:** An independent model that tested the Spring starter.
- **Symptom:** Two transactions saved one order and then sent its status. The last message differed from the row for 89 of 300 orders.
- **Cause:** Hibernate defers the `UPDATE` until the commit, so no lock ordered the calls of `PomeloTransactions.send`.
- **Fix:** `send` flushes a JPA transaction first. It does not in an entity listener, which can run during a flush.
- **Test:** `PersistenceContextTest` in `sdk/spring-boot-starter`, whose manager imitates JPA's. Its first test failed before.
- **Elsewhere:** A JDBC manager defers nothing.
- **Second case:** The starter cannot flush the transaction of a JPA manager that is no bean, so `send` refuses it. `PersistenceContextTest#sendIsRefusedIfTheManagerIsNoBean` failed before.
- **Cost:** An entity must be complete when `send` is called, and its later changes take another `UPDATE`.
