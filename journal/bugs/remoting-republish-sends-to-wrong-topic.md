# The dead letter of a forwarded retry named another topic

- **Found by:** an independent model that tested the clients.
- **Symptom:** `--republish` stored a payment in `orders`.
- **Cause:** A send-back kept a `RETRY_TOPIC` that the application had forwarded.
- **Fix:** A copy keeps its origin only if it is read from the group's own retry topic.
- **Test:** `FailureCopyTest#deadLetterOfAForwardedRetryNamesItsOwnTopic`.
- **Elsewhere:** Forwarded `pomelo.origin.*` properties had the same effect. `dead-letter add` named the retry topic for a Remoting retry. Both are fixed.
- **Cost:** None.
