# A Remoting send that ended as refused was delivered

- **Found by:** an independent model that checked client histories against the promises. 25 of 25 sends with code 7401 arrived.
- **Cause:** the first attempt was in the log when its node died. Another node refused the retry, and `DefaultMQProducerImpl.sendDefaultImpl` reports
  only the last attempt.
- **Fix:** a keyed or transactional attempt that was born at least 2 ms after its `UNIQ_KEY` gets 7400 instead of 7401, and 1 instead of 14. Clients
  retry code 1 too.
- **Open:** code 14 of a plain message without a key, and a gRPC error, still describe only the last attempt.
- **Test:** `RepeatedSendTest.attemptThatArrivesAfterItsTimeoutIsNotStored`. The reproducer then delivered 0 of 15 refused sends.
- **Cost:** the refusal of a slowly prepared first attempt, or of a reused object, is reported as unknown.
