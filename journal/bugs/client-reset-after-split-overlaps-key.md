# One member overlapped a key after a reset

- **Found by:** An independent model that tested the Java client.
- **Symptom:** `start 3, start 1, end 1, start 2, end 2, end 3`.
- **Cause and fix:** Those of [growth-reset-runs-key-concurrently](growth-reset-runs-key-concurrently.md).
- **Test:** `SplitResetScenarioTest#replayWaitsForTheRunningCallInTheSuccessor`.
