# A lazy bean's listener never started after a failed creation

- **Found by:** an independent model that tried to break the fixes of the client.
- **Symptom:** The bean was first used during an outage. A later creation succeeded without a listener.
- **Cause:** Its name was marked as started before the start.
- **Fix:** It is marked afterward, and a failed start closes the consumers that it has begun.
- **Test:** `LifecycleTest.listenerStartsWhenItsBeanIsCreatedAfterAFailedAttempt`.
- **Elsewhere:** An eager bean fails the whole application.
