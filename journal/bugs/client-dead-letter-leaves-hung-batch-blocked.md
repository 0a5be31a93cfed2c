# Dead-lettering the message that hung a batch unblocked nothing

- **Found by:** an independent model that tested the native client.
- **Symptom:** `dead-letter add` succeeded, and the batch's keys stayed blocked.
- **Cause:** Only each key's first message in the call was compared with the operator's acknowledgements.
- **Fix:** All messages of the call are. Those of an interrupted batch are then handled one at a time.
- **Test:** `BatchHandlerTest.hungBatchIsAbandonedAfterAnOperatorDeadLettersAnyOfItsMessages`.
- **Elsewhere:** A reset past such a message takes the same path.
