# A Remoting consumer skipped a topic with a name of 128 characters

- **Found by:** an independent model that tested combinations of features.
- **Symptom:** The listener got 0 of 5 messages, and the group committed all five.
- **Cause:** The topic's length overflowed a signed byte.
- **Fix:** Pulls and lookups of such a topic are refused. The second message format was rejected, because `MessageDecoder` of 4.9.8 lacks its magic number.
- **Test:** `FailureCopyTest#pullOfATopicWhoseNameClientsCannotDecodeIsRefused`.
- **Elsewhere:** The encoder checks it, so retry topics and lookups are covered.
- **Cost:** Remoting clients cannot read such a topic.
