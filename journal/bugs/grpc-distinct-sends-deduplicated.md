# Equal gRPC sends of two producers were stored once

- **Found by:** An independent model that tested producers. The [deduplication of retries](retried-stock-send-stored-twice.md) caused it; no release has it.
- **Symptom:** Two Node.js worker threads sent equal messages, and 114 of 200 acknowledged ones arrived. One worker's rollback discarded the other's committed message.
- **Cause:** The call id was a hash of the message and its id. That id has the process id, the second, and a counter that each worker starts at 0.
- **Fix:** The hash also covers the credential and the client id. Sends of Node.js, and those without a client id, get no call id.
- **Rejected:** Hashing only the client id. `ClientId.create` of Node.js 1.0.8 gives one id to workers that start in the same millisecond.
- **Tests:** `RepeatedSendTest#equalMessagesOfTwoClientsAreBothStored` and `#equalMessagesOfNodeJsWorkersWithOneClientIdAreBothStored` in `grpc-tests`.
- **Elsewhere:** A Remoting half message's key has the address, the process id, the class loader, the millisecond and a counter that all threads share.
- **Cost:** A retry of a Node.js producer can be stored twice, as in 0.2.0.
