# After two splits, an open transaction stopped whole queues

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** `pomelo consume` printed 236 of 400 messages of other keys.
- **Cause:** A middle queue reports deferred keys of all its hash range, whose transactions can be in a queue that is no predecessor of the new one.
- **Fix:** A consumer that orders by queue polls the held keys of all sealed queues of the topic.
- **Test:** `RepeatedSplitScenarioTest#queueOpensAlthoughItsPredecessorDefersKeysOfAnotherHashRange`, for members and readers.
- **Cost:** Each sealed queue is described once more, and then while it holds a key.
