# A batch of client 4.9.8 that ended as refused was delivered

- **Found by:** An independent model that tested Remoting clients. 28 of 34 and 23 of 23 batches with code 7401 arrived.
- **Cause:** [A retry is recognized](history-refused-send-delivered.md) by the `UNIQ_KEY` in the request's header. That client sets it only on a batch's items.
- **Fix:** Without a key in the header, the last item's key counts.
- **Elsewhere:** The other users of the key read it from the decoded messages.
- **Test:** `SendSchedulerTest#refusalOfARepeatedBatchHasAnUnknownOutcome`. The reproducer then delivered 0 of 4 refused batches.
- **Cost:** Such a refusal reads the lengths of all items.
