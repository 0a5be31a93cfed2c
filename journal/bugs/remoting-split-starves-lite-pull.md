# Replaced queues occupied all threads of a lite-pull consumer

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** Timers arrived up to 52 s late.
- **Cause:** Each synchronous pull of a removed or sealed queue waited for its whole timeout.
- **Fix:** A topic's replaced queues share a wait of 1 s.
- **Test:** `OffsetSequenceTest#litePullOfAReplacedQueueEndsEarly`.
- **Elsewhere:** Push consumers pull asynchronously, and keep the whole wait.
- **Cost:** More empty pulls.
