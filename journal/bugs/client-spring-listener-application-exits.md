# An application with only a listener exited

- **Found by:** an independent model that tested the native client.
- **Symptom:** It logged its start, and exited with code 0.
- **Cause:** All threads of the client are daemon threads.
- **Fix:** Each listener has a non-daemon thread that waits for its termination, and logs a failure.
- **Test:** `LifecycleTest.listenerKeepsTheJvmRunningUntilTheApplicationStops`. The first case passes.
- **Elsewhere:** The starter's decision thread was the opposite case, and is now a daemon thread.
- **Attempts and cost:** One idle thread for each listener.
