# A Remoting send that ended as refused was delivered

- **Found by:** an independent model that checked client histories against the promises. 25 of 25 sends with code 7401 arrived.
- **Cause:** the first attempt was in the log when its node died. Another node refused the retry, and `DefaultMQProducerImpl.sendDefaultImpl` reports
  only the last attempt.
- **Fix:** an attempt that was born at least 2 ms after its `UNIQ_KEY` gets 7400 instead of 7401, and 1 instead of 14. Clients retry code 1 too.
  The first version left out plain messages without a key, although their earlier attempt can be stored in another broker group.
- **Client limit:** `MQClientAPIImpl.onExceptionImpl` repeats an asynchronous request with its first born time, so that retry equals a first attempt. Its
  code, and a gRPC error, describe only the last attempt. That was open in 0.3.0.
- **Failed attempts:** taking each send that is 2 ms old at its refusal for a retry did not pass that test, since a connection's first send shows no age. It also made the
  refusals of expired first attempts unknown. Reporting every such refusal as unknown passed it, but removes codes 14 and 7401 from sends, and failed four cases that require them.
- **Second case, fixed:** a key that the application has set shows no age, so each of its refusals now has an unknown outcome.
- **Test:** `RepeatedSendTest.attemptThatArrivesAfterItsTimeoutIsNotStored` and `refusedRetryWithoutAKeyHasAnUnknownOutcome`. The reproducer then delivered
  0 of 15 refused sends.
- **Cost:** the refusal of a slowly prepared first attempt, of a reused object, or of all attempts of a call, is reported as unknown.
- **Fix, in 0.4.0:** the failed attempt above was right: no request shows that it is a call's first. `SendOutcome` reports a refusal only for a reason that has applied
  to every attempt, in both protocols. `refusalOfAnAsynchronousRetryHasAnUnknownOutcome` has lost its mark, and the tests that required 14 or 7401 now require 1 or 7400.
- **Elsewhere:** quotas and full frame buffers refused sends before their handler, with code 14. A full due second was reported as an illegal message. Both are unknown now.
- **Limit:** if a credential is revoked between two attempts, the denial describes only the second.
