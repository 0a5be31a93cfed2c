# A stalled `drop` topic refused sends on disks below the budget

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** The topic got `BACKLOG_QUOTA_EXCEEDED` on disks of half the budget.
