# A send that a frozen shard refuses is stored at each of its immediate retries

- **Found by:** A model that read the code of moves.
- **Symptom:** In a simulated freeze that lasted until its timeout, one send was written to the source's log 252 times.
- **Cause:** Apply refuses the record, so its batch is in the log. The producer loaded the routes and sent it again, without a delay.
- **Fix:** The producer waits for a quarter of the time since the first refusal, up to 32 ms.
- **Cost:** That producer's other keys in the group wait as long. Clients of 0.4.0 still retry at once.
- **Test:** `FrozenSendScenarioTest`.
