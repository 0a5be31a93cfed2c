# After two splits, a timer waited for another transaction

- **Found by:** An independent model that tested growth and the operator's commands.
- **Symptom:** The timer arrived only after the commit.
- **Cause:** A timer waited for any unacknowledged message of its key in a predecessor, even one that was only deferred behind a transaction.
- **Fix:** It passes a key that an earlier generation holds, unless the middle queue has an unacknowledged timer of that key. The index cannot tell a
  timer from a committed message, so on request the leader reads the headers of such records. It needs the new broker and client.
- **Test:** `SplitTransactionScenarioTest#timerPassesAMessageThatWaitsForAnEarlierGeneration` and `#timerWaitsForAFailingTimerOfTheMiddleGeneration`.
- **Elsewhere:** Readers had it too, and decide from their own deferrals.
- **Cost:** Such a timer waits for one more poll of the predecessor, at most 500 ms later.
