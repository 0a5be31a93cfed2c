# After many splits, a new consumer received nothing

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** With 30 raises of 2,000 queues, the event loop blocked, the lease expired, and the member joined again.
- **Cause:** One task created a waiter for every pair of a queue and a predecessor, and each poll visited them all.
- **Fix:** A poll connects about 16,384 pairs. Waiters are grouped by sealed queue, and only two requests to a group are in flight.
- **Test:** `RepeatedSplitScenarioTest#handoversOfManyGenerationsBeginOverSeveralPolls`. Simulated time shows no blocking, so it checks the bound and
  the order; only real processes show the livelock.
- **Cost:** The pairs still grow with the square of the generations, at one reference each.
