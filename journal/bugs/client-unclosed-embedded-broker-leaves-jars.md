# An unclosed `EmbeddedBroker` left its jars behind

- **Found by:** An independent model that tested the client.
- **Symptom:** Each test run that did not close its broker, as the Spring guide advises, left 38 MB in the temporary directory.
- **Cause:** Only `close` deleted the extracted jars.
- **Fix:** The child process deletes them when it ends normally, which it also does after its parent's exit.
- **Test:** `UnclosedBrokerTest`, which failed without the fix.
