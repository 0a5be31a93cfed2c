# Sends without a key never left a group whose disks were full

- **Found by:** An independent model that tested producers. The [deduplication of retries](retried-stock-send-stored-twice.md) caused it; no release has it.
- **Symptom:** While one of two groups answered `DISK_FULL`, half of the gRPC sends and Remoting transactions without a key failed.
- **Cause:** Such a send avoids a group after 4 s of failures. Its batch expires after 2.5 s, and the group then confirmed the session, which restarted that time.
- **Fix:** Only a stored batch restarts it. With that alone, 3 and 22 of 150 Remoting transactions still failed, so a full group is now probed after 13 s instead of 1 s.
- **Test:** `ProducerFailureTest#identifiedKeylessSendsAvoidAGroupThatOpensSessionsButRefusesBatches` and `#keylessSendsTryAFullGroupAgainOnlyAfterAnInterval` in `client`.
- **Elsewhere:** `OVERLOADED` takes the same path. After each confirmed session, one send still tries the full group, as in 0.2.0.
- **Second case, fixed:** The 4 s restarted when a Remoting producer group's last connection to a node closed, as it does at each timeout if `sendMsgTimeout` is below 2.5 s.
  A node's producers now share `GroupOutages`, and a new one inherits an outage until any of them stores a batch there. It has no session to probe with, so it can avoid a recovered group for 13 s,
  after which one send tries it. `#identifiedKeylessSendsAvoidAGroupThatFailedEarlierProducers` failed before. Keeping the producer open instead could withhold checks from live members.
- **Cost:** If a node sends nothing to a group between two outages, its retries leave that group at once in the second, and can be stored twice.
