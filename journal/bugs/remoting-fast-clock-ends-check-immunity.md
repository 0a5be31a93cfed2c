# One wrong clock ended a transaction's check immunity early

- **Found by:** an independent model that tested clients and connectors. With an immunity of 20 s, a check came after 3.1 s and rolled back an order
  that was then committed.
- **Cause:** `CheckRelay` subtracted the group's time of the half message from the node's own time.
- **Fix and test:** those of [the delayed retries](history-fast-clock-delays-retries.md).
