# A producer retried a wrong credential until its timeout

- **Found by:** an independent model that tested security.
- **Symptom:** Sends failed after 10 s, mostly with `TIMEOUT`.
- **Cause:** The topic lookup and `OPEN_SESSION` were retried whatever their failure.
- **Fix:** `UNAUTHENTICATED` and `PERMISSION_DENIED` fail the waiting sends at once.
- **Test:** `ProducerFailureTest.deniedSessionFailsItsSendsAtOnce` and `deniedTopicLookupFailsItsSendsAtOnce`.
- **Elsewhere:** Consumers and administrative calls already failed at once.
- **Attempts and cost:** The first test let only the controller refuse the credential, and never ended: the lookup of an unknown topic is
  then repeated without a pause. That case remains, for the moment in which only the controller knows of a deletion.
