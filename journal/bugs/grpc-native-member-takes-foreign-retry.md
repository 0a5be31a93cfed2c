# A native member consumed a gRPC consumer's retries

- **Found by:** an independent model that tested the gRPC connector.
- **Symptom:** 9 of 20 retries went to the member of another topic.
- **Cause:** The copy named its topic only in `RETRY_TOPIC`, which native members did not read.
- **Fix:** Native members read both forms. From format version 3, gRPC retries also have `pomelo.origin.*`, for released clients.
- **Test:** `RetryRoutingTest#nativeMemberHandlesOnlyTheRetriesOfItsTopic`.
- **Elsewhere:** The new client also recognizes the retries of Remoting consumers. Released clients do not.
- **Cost:** Six more properties in each retry. They are omitted if the properties are within 1 KiB of their limit.
