# Commands succeeded although their result was not written

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** With a full device as standard output, `message find` exited with 0.
- **Cause:** `PrintWriter` throws nothing.
- **Fix:** The execution strategy of all commands checks its error state.
- **Test:** `CommandSafetyTest.resultThatCannotBeWrittenIsAFailure`.
- **Elsewhere:** `produce` and `consume` already checked it.
