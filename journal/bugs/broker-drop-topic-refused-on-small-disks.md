# A stalled `drop` topic refused sends on disks below the budget

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** The topic got `BACKLOG_QUOTA_EXCEEDED` on disks of half the budget.
- **Cause:** Dropping followed `disk-budget`, so that [temporary files delete nothing](broker-temporary-files-drop-unconsumed-messages.md), and only a refusal protected smaller disks.
- **Fix:** Above the quota of the disks, each new message now displaces 1.25 times its size of the oldest ones. A lower capacity alone still deletes nothing.
  The extra quarter is needed because a new leader starts from the backlog that it finds.
- **Test:** `SendRefusalTest#stalledDropTopicAcceptsSendsOnDisksOfHalfTheBudget`, seen failing before. `EarlyExpiryTest#droppingTopicDoesNotFillFileSystemsThatAreSmallerThanTheBudget`
  required the refusal. It now sends the same messages for its whole former deadline, and requires that none is refused.
- **Cost:** While other files take a part of the budget, a stalled `drop` topic that receives messages keeps proportionally fewer.
